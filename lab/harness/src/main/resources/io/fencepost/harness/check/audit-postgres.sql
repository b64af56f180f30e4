-- One call for each statement, and no index, so that the audit costs little. A statement changes a row
-- once at most and still holds its lock here, so the statement's number orders an entity's writes.
CREATE SEQUENCE fencepost_audit_place;

CREATE TABLE fencepost_audit AS
  SELECT token AS place, entity, token, token AS previous, value, token AS applied_micros
  FROM fencepost_parts WITH NO DATA;

CREATE FUNCTION fencepost_audit() RETURNS trigger LANGUAGE plpgsql
-- A plan made for a first, small batch is kept for all later ones.
SET enable_nestloop = off SET jit = off AS $$
DECLARE
  this_place bigint := nextval('fencepost_audit_place');
  now_micros bigint := extract(epoch FROM clock_timestamp()) * 1000000;
BEGIN
  IF TG_OP = 'INSERT' THEN
    INSERT INTO fencepost_audit
      SELECT this_place, entity, token, 0, value, now_micros FROM new_rows;
  ELSE
    INSERT INTO fencepost_audit
      SELECT this_place, entity, new_rows.token, old_rows.token, new_rows.value, now_micros
      FROM new_rows JOIN old_rows USING (entity);
  END IF;
  RETURN NULL;
END $$;

CREATE TRIGGER audit_inserts AFTER INSERT ON fencepost_parts
  REFERENCING NEW TABLE AS new_rows
  FOR EACH STATEMENT EXECUTE FUNCTION fencepost_audit();

CREATE TRIGGER audit_updates AFTER UPDATE ON fencepost_parts
  REFERENCING OLD TABLE AS old_rows NEW TABLE AS new_rows
  FOR EACH STATEMENT EXECUTE FUNCTION fencepost_audit();

CREATE VIEW fencepost_audited_rows AS SELECT entity, token, value FROM fencepost_parts;
