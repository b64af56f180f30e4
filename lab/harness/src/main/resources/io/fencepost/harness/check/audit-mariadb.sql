-- MariaDB has triggers only for each row. The row is still locked, so `place` orders an entity's writes.
CREATE TABLE fencepost_audit (
  place bigint AUTO_INCREMENT PRIMARY KEY,
  entity varbinary(1024) NOT NULL,
  token bigint NOT NULL,
  previous bigint NOT NULL,
  value longblob,
  applied_micros bigint NOT NULL
) ENGINE = InnoDB;

CREATE TRIGGER audit_inserts AFTER INSERT ON fencepost_parts FOR EACH ROW
  INSERT INTO fencepost_audit
  VALUES (NULL, NEW.entity, NEW.token, 0, NEW.value, UNIX_TIMESTAMP(SYSDATE(6)) * 1000000);

CREATE TRIGGER audit_updates AFTER UPDATE ON fencepost_parts FOR EACH ROW
  INSERT INTO fencepost_audit
  VALUES (NULL, NEW.entity, NEW.token, OLD.token, NEW.value, UNIX_TIMESTAMP(SYSDATE(6)) * 1000000);

-- An insert that turns into an update fires the triggers of both, and so counts twice.
CREATE TRIGGER audit_upserts BEFORE INSERT ON fencepost_parts FOR EACH ROW
  INSERT INTO fencepost_audit
  SELECT NULL, entity, NEW.token, token, NEW.value, UNIX_TIMESTAMP(SYSDATE(6)) * 1000000
  FROM fencepost_parts WHERE entity = NEW.entity;

CREATE VIEW fencepost_audited_rows AS SELECT entity, token, value FROM fencepost_parts;
