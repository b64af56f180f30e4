-- The rows that the statement appends are their own history.
CREATE TABLE entries (
  place bigserial PRIMARY KEY,
  entity varchar(255) NOT NULL,
  token bigint NOT NULL,
  previous bigint NOT NULL,
  value text,
  applied_micros bigint NOT NULL DEFAULT (extract(epoch FROM clock_timestamp()) * 1000000)
);

CREATE VIEW fencepost_audit AS SELECT * FROM entries;

CREATE VIEW fencepost_audited_rows AS
  SELECT entity, token, value FROM entries
  JOIN (SELECT max(place) AS place FROM entries GROUP BY entity) AS latest USING (place);
