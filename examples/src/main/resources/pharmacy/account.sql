CREATE ROLE fencepost_nodes LOGIN PASSWORD 'example';
GRANT SELECT, INSERT, UPDATE, DELETE ON prescriptions TO fencepost_nodes;
-- The nodes make their own tables, for the tokens, in the schema that bears their name.
CREATE SCHEMA AUTHORIZATION fencepost_nodes;
