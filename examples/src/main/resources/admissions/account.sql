CREATE ROLE fencepost_nodes LOGIN PASSWORD 'example';
GRANT SELECT, INSERT, UPDATE, DELETE ON patients, allergies, encounters TO fencepost_nodes;
CREATE SCHEMA AUTHORIZATION fencepost_nodes;
