REVOKE ALL ON prescriptions FROM fencepost_nodes;
DROP TRIGGER only_fencepost ON prescriptions;
DROP FUNCTION only_fencepost;
DROP SCHEMA fencepost_nodes CASCADE;
GRANT INSERT, UPDATE, DELETE ON prescriptions TO ward_app;
