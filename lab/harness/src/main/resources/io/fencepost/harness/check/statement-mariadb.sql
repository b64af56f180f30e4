-- The rows that the statement appends are their own history.
CREATE TABLE entries (
  place bigint AUTO_INCREMENT PRIMARY KEY,
  entity varchar(255) NOT NULL,
  token bigint NOT NULL,
  previous bigint NOT NULL,
  value mediumtext,
  applied_micros bigint NOT NULL DEFAULT (UNIX_TIMESTAMP(NOW(6)) * 1000000)
) ENGINE = InnoDB;

CREATE VIEW fencepost_audit AS SELECT * FROM entries;

CREATE VIEW fencepost_audited_rows AS
  SELECT entity, token, value FROM entries
  JOIN (SELECT max(place) AS place FROM entries GROUP BY entity) AS latest USING (place);
