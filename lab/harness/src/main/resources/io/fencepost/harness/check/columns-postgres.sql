CREATE TABLE patients (
  id bigint PRIMARY KEY,
  write_id bigint NOT NULL,
  run integer NOT NULL,
  version_read bigint NOT NULL,
  data text NOT NULL
);

CREATE SEQUENCE change_place;

CREATE TABLE changes AS SELECT id AS place, id AS applied_micros, * FROM patients WITH NO DATA;

-- A statement changes a row once at most, so its number orders an entity's writes.
CREATE FUNCTION note_changes() RETURNS trigger LANGUAGE plpgsql AS $$
DECLARE
  this_place bigint := nextval('change_place');
  now_micros bigint := extract(epoch FROM clock_timestamp()) * 1000000;
BEGIN
  INSERT INTO changes SELECT this_place, now_micros, * FROM new_rows;
  RETURN NULL;
END $$;

CREATE TRIGGER note_inserts AFTER INSERT ON patients REFERENCING NEW TABLE AS new_rows
  FOR EACH STATEMENT EXECUTE FUNCTION note_changes();

CREATE TRIGGER note_updates AFTER UPDATE ON patients REFERENCING NEW TABLE AS new_rows
  FOR EACH STATEMENT EXECUTE FUNCTION note_changes();

CREATE VIEW fencepost_audit AS
  SELECT concat('patient/', id) AS entity, -1 AS token,
    concat('{"id":', write_id, ',"run":', run, ',"read":', version_read, ',"data":"', data, '"}') AS value,
    -1 AS previous, place, applied_micros
  FROM changes;

CREATE VIEW fencepost_audited_rows AS
  SELECT concat('patient/', id) AS entity, -1 AS token,
    concat('{"id":', write_id, ',"run":', run, ',"read":', version_read, ',"data":"', data, '"}') AS value
  FROM patients;
