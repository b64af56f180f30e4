# ND5. Children that refer to a serial number went to another patient

**How it showed.** Patients were mapped by their record number, and allergies referred to a serial number beside it. `database add` found nothing wrong, and the import gave Ann's allergy to Bob.

**Who found it.** An independent tester.

**Cause.** A `parent_column` is taken to hold the entity's key. Neither the manual nor the check said so.

**Fix.** The check refuses one whose foreign key refers to any other column of the mapped tables. Without a foreign key nothing can tell, so the manual states the rule.

**Test.** `ChildRowsTest`, and the case ND5.
