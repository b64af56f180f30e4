CREATE TABLE patients (
  id bigint PRIMARY KEY,
  write_id bigint NOT NULL,
  run integer NOT NULL,
  version_read bigint NOT NULL,
  data mediumtext NOT NULL
) ENGINE = InnoDB;

CREATE TABLE changes (
  place bigint AUTO_INCREMENT PRIMARY KEY,
  applied_micros bigint NOT NULL,
  id bigint NOT NULL,
  write_id bigint NOT NULL,
  run integer NOT NULL,
  version_read bigint NOT NULL,
  data mediumtext NOT NULL
) ENGINE = InnoDB;

CREATE TRIGGER note_inserts AFTER INSERT ON patients FOR EACH ROW
  INSERT INTO changes VALUES (NULL, UNIX_TIMESTAMP(SYSDATE(6)) * 1000000,
    NEW.id, NEW.write_id, NEW.run, NEW.version_read, NEW.data);

CREATE TRIGGER note_updates AFTER UPDATE ON patients FOR EACH ROW
  INSERT INTO changes VALUES (NULL, UNIX_TIMESTAMP(SYSDATE(6)) * 1000000,
    NEW.id, NEW.write_id, NEW.run, NEW.version_read, NEW.data);

CREATE VIEW fencepost_audit AS
  SELECT concat('patient/', id) AS entity, -1 AS token,
    concat('{"id":', write_id, ',"run":', run, ',"read":', version_read, ',"data":"', data, '"}') AS value,
    -1 AS previous, place, applied_micros
  FROM changes;

CREATE VIEW fencepost_audited_rows AS
  SELECT concat('patient/', id) AS entity, -1 AS token,
    concat('{"id":', write_id, ',"run":', run, ',"read":', version_read, ',"data":"', data, '"}') AS value
  FROM patients;
