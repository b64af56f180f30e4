-- What admissions had before Fencepost: its patients, and a trigger that records each change.
INSERT INTO patients SELECT id, 'Patient ' || id FROM generate_series(1, 1000) id;
INSERT INTO encounters SELECT id, id, 'B1', 'finished' FROM generate_series(1, 1000) id;
INSERT INTO allergies VALUES (7, 'latex', 'mild'), (8, 'penicillin', 'severe');

CREATE TABLE audit (place bigserial PRIMARY KEY, change text NOT NULL, child jsonb NOT NULL);
CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = public AS $$
BEGIN
  INSERT INTO audit (change, child) VALUES (TG_OP, to_jsonb(coalesce(NEW, OLD)));
  RETURN NULL;
END $$;
CREATE TRIGGER audit AFTER INSERT OR UPDATE OR DELETE ON allergies FOR EACH ROW EXECUTE FUNCTION audit();
CREATE TRIGGER audit AFTER INSERT OR UPDATE OR DELETE ON encounters FOR EACH ROW EXECUTE FUNCTION audit();
