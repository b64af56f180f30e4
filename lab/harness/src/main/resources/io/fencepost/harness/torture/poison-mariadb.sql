-- While its entity is listed here, a write of the value "poison" fails in the way that is listed.
CREATE TABLE fencepost_poison (entity varbinary(512) PRIMARY KEY, effect text NOT NULL) ENGINE = InnoDB;

CREATE TRIGGER poison AFTER UPDATE ON fencepost_parts FOR EACH ROW
  IF NEW.value = '"poison"' THEN
    CASE (SELECT effect FROM fencepost_poison WHERE entity = NEW.entity)
      WHEN 'deadlock' THEN SIGNAL SQLSTATE '40001';
      WHEN 'full disk' THEN SIGNAL SQLSTATE 'HY000' SET MYSQL_ERRNO = 1114;
      WHEN 'lost session' THEN KILL CONNECTION_ID();
      ELSE BEGIN END;
    END CASE;
  END IF;
