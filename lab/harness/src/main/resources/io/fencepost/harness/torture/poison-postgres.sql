-- While its entity is listed here, a write of the value "poison" fails in the way that is listed.
CREATE TABLE fencepost_poison (entity text PRIMARY KEY, effect text NOT NULL);

CREATE FUNCTION fencepost_poison() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  CASE (SELECT effect FROM fencepost_poison WHERE entity = NEW.entity)
    WHEN 'deadlock' THEN RAISE deadlock_detected;
    WHEN 'full disk' THEN RAISE disk_full;
    WHEN 'lost session' THEN PERFORM pg_terminate_backend(pg_backend_pid());
    ELSE NULL;
  END CASE;
  RETURN NULL;
END $$;

CREATE TRIGGER poison AFTER UPDATE ON fencepost_parts
  FOR EACH ROW WHEN (NEW.value::text = '"poison"') EXECUTE FUNCTION fencepost_poison();
