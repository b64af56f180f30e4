REVOKE INSERT, UPDATE, DELETE, TRUNCATE ON prescriptions FROM ward_app;

CREATE FUNCTION only_fencepost() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  IF session_user <> 'fencepost_nodes' THEN
    RAISE insufficient_privilege USING MESSAGE = 'write ' || TG_TABLE_NAME || ' through Fencepost';
  END IF;
  RETURN NULL;
END $$;

CREATE TRIGGER only_fencepost BEFORE INSERT OR UPDATE OR DELETE OR TRUNCATE ON prescriptions
  FOR EACH STATEMENT EXECUTE FUNCTION only_fencepost();
