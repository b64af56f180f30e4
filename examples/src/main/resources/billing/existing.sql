-- MariaDB, as billing had it before Fencepost. No key would stop a charge from being made twice.
CREATE TABLE tariffs (drug_code VARCHAR(20) PRIMARY KEY);
CREATE TABLE charges (
  id         BIGINT AUTO_INCREMENT PRIMARY KEY,
  patient_id INT         NOT NULL,
  order_ref  VARCHAR(40) NOT NULL,
  drug_code  VARCHAR(20) NOT NULL,
  tablets    INT         NOT NULL,
  CONSTRAINT has_tariff FOREIGN KEY (drug_code) REFERENCES tariffs (drug_code)
);
INSERT INTO tariffs VALUES ('ASPIRIN');

CREATE USER ward_app IDENTIFIED BY 'example';
GRANT SELECT, INSERT, UPDATE, DELETE ON charges TO ward_app;
