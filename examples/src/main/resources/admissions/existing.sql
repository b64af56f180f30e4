CREATE TABLE patients (
  id integer PRIMARY KEY, name text NOT NULL, merged_into integer REFERENCES patients);
CREATE TABLE allergies (
  patient_id integer REFERENCES patients, substance varchar(40), severity text NOT NULL,
  PRIMARY KEY (patient_id, substance));
CREATE TABLE encounters (
  id bigint PRIMARY KEY, patient_id integer NOT NULL REFERENCES patients,
  bed text NOT NULL, status text NOT NULL);
CREATE INDEX ON encounters (patient_id);
CREATE UNIQUE INDEX one_in_a_bed ON encounters (bed) WHERE status = 'active';
