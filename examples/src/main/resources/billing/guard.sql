DELIMITER //
REVOKE INSERT, UPDATE, DELETE ON charges FROM ward_app//

-- USER() is who connected. CURRENT_USER() would be whoever defined the trigger.
CREATE PROCEDURE only_fencepost()
  IF SUBSTRING_INDEX(USER(), '@', 1) <> 'fencepost_nodes' THEN
    SIGNAL SQLSTATE '42000' SET MESSAGE_TEXT = 'write charges through Fencepost';
  END IF//

CREATE TRIGGER guard_insert BEFORE INSERT ON charges FOR EACH ROW CALL only_fencepost()//
CREATE TRIGGER guard_update BEFORE UPDATE ON charges FOR EACH ROW CALL only_fencepost()//
CREATE TRIGGER guard_delete BEFORE DELETE ON charges FOR EACH ROW CALL only_fencepost()//
