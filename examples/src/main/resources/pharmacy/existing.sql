-- PostgreSQL, as pharmacy had it before Fencepost.
CREATE TABLE prescriptions (
  patient_id   integer PRIMARY KEY,
  drug_code    text    NOT NULL,
  tablets_left integer NOT NULL CHECK (tablets_left >= 0),
  prescriber   text    NOT NULL DEFAULT 'unknown'
);
INSERT INTO prescriptions SELECT id, 'ASPIRIN', 300, 'Dr Okafor' FROM generate_series(1, 1000) id;
UPDATE prescriptions SET drug_code = 'APIXABAN' WHERE patient_id = 8;

CREATE ROLE ward_app LOGIN PASSWORD 'example';
GRANT SELECT, INSERT, UPDATE, DELETE ON prescriptions TO ward_app;
