-- audited tied orders procedure ward
CREATE TABLE patients (
  id bigint PRIMARY KEY,
  write_id bigint NOT NULL,
  run integer NOT NULL,
  bed integer,
  mother bigint,
  name varchar(40) NOT NULL,
  weight numeric(5, 1) NOT NULL,
  note mediumtext NOT NULL
) ENGINE = InnoDB

-- tied ward
ALTER TABLE patients ADD UNIQUE (bed), ADD FOREIGN KEY (mother) REFERENCES patients (id)

-- audited tied ward
CREATE TABLE audit (
  id bigint AUTO_INCREMENT PRIMARY KEY,
  patient bigint NOT NULL,
  write_id bigint NOT NULL,
  run integer NOT NULL,
  bed integer,
  mother bigint,
  at timestamp(6) NOT NULL
) ENGINE = InnoDB

-- audited tied ward
CREATE TRIGGER note_insert AFTER INSERT ON patients FOR EACH ROW
  INSERT INTO audit (patient, write_id, run, bed, mother, at)
    VALUES (NEW.id, NEW.write_id, NEW.run, NEW.bed, NEW.mother, SYSDATE(6))

-- audited tied ward
CREATE TRIGGER note_update AFTER UPDATE ON patients FOR EACH ROW
  INSERT INTO audit (patient, write_id, run, bed, mother, at)
    VALUES (NEW.id, NEW.write_id, NEW.run, NEW.bed, NEW.mother, SYSDATE(6))

-- orders procedure ward
CREATE TABLE orders (
  id bigint AUTO_INCREMENT PRIMARY KEY,
  patient bigint NOT NULL REFERENCES patients (id),
  token bigint NOT NULL,
  previous bigint NOT NULL,
  write_id bigint NOT NULL,
  run integer NOT NULL,
  drug varchar(40) NOT NULL,
  at timestamp(6) NOT NULL DEFAULT (SYSDATE(6))
) ENGINE = InnoDB

-- procedure
CREATE PROCEDURE set_patient(p_entity varchar(80), p_token bigint, p_previous bigint,
    p_write_id bigint, p_run integer, p_name varchar(40), p_weight numeric(5, 1), p_note mediumtext)
  SQL SECURITY INVOKER
BEGIN
  DECLARE p_id bigint DEFAULT CAST(SUBSTR(p_entity, 9) AS SIGNED);
  IF p_previous = 0 THEN
    INSERT INTO patients (id, write_id, run, name, weight, note)
      VALUES (p_id, p_write_id, p_run, p_name, p_weight, p_note);
  ELSE
    UPDATE patients SET write_id = p_write_id, run = p_run, name = p_name, weight = p_weight,
      note = p_note WHERE id = p_id;
  END IF;
  INSERT INTO orders (patient, token, previous, write_id, run, drug)
    VALUES (p_id, p_token, p_previous, p_write_id, p_run, 'visit');
END
