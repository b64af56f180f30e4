-- audited tied orders procedure ward
CREATE TABLE patients (
  id bigint PRIMARY KEY,
  write_id bigint NOT NULL,
  run integer NOT NULL,
  bed integer,
  mother bigint,
  name varchar(40) NOT NULL,
  weight numeric(5, 1) NOT NULL,
  note text NOT NULL
)

-- tied ward
ALTER TABLE patients ADD UNIQUE (bed), ADD FOREIGN KEY (mother) REFERENCES patients (id);
CREATE INDEX ON patients (mother)

-- audited tied ward
CREATE TABLE audit (
  id bigserial PRIMARY KEY,
  patient bigint NOT NULL,
  write_id bigint NOT NULL,
  run integer NOT NULL,
  bed integer,
  mother bigint,
  at timestamptz NOT NULL
)

-- audited ward
CREATE FUNCTION note_change() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO audit (patient, write_id, run, bed, mother, at)
    VALUES (NEW.id, NEW.write_id, NEW.run, NEW.bed, NEW.mother, clock_timestamp());
  RETURN NULL;
END $$;
CREATE TRIGGER note_change AFTER INSERT OR UPDATE ON patients
  FOR EACH ROW EXECUTE FUNCTION note_change()

-- tied
CREATE FUNCTION note_changes() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO audit (patient, write_id, run, bed, mother, at)
    SELECT id, write_id, run, bed, mother, clock_timestamp() FROM new_rows;
  RETURN NULL;
END $$;
CREATE TRIGGER note_inserts AFTER INSERT ON patients REFERENCING NEW TABLE AS new_rows
  FOR EACH STATEMENT EXECUTE FUNCTION note_changes();
CREATE TRIGGER note_updates AFTER UPDATE ON patients REFERENCING NEW TABLE AS new_rows
  FOR EACH STATEMENT EXECUTE FUNCTION note_changes()

-- orders procedure ward
CREATE TABLE orders (
  id bigserial PRIMARY KEY,
  patient bigint NOT NULL REFERENCES patients (id),
  token bigint NOT NULL,
  previous bigint NOT NULL,
  write_id bigint NOT NULL,
  run integer NOT NULL,
  drug varchar(40) NOT NULL,
  at timestamptz NOT NULL DEFAULT clock_timestamp()
);
CREATE INDEX ON orders (patient)

-- procedure
CREATE PROCEDURE set_patient(p_entity text, p_token bigint, p_previous bigint, p_write_id bigint,
    p_run integer, p_name text, p_weight numeric, p_note text) LANGUAGE plpgsql AS $$
DECLARE p_id bigint := substr(p_entity, 9)::bigint;
BEGIN
  UPDATE patients SET write_id = p_write_id, run = p_run, name = p_name, weight = p_weight,
    note = p_note WHERE id = p_id;
  IF NOT FOUND THEN
    INSERT INTO patients (id, write_id, run, name, weight, note)
      VALUES (p_id, p_write_id, p_run, p_name, p_weight, p_note);
  END IF;
  INSERT INTO orders (patient, token, previous, write_id, run, drug)
    VALUES (p_id, p_token, p_previous, p_write_id, p_run, 'visit');
END $$
