# DC13. Times were read in the zone of the server's log

**How it showed.** A dose due at 10:30 in Oslo was stored as 11:30.

**Who found it.** An independent check of the manual's caveats.

**Cause.** PostgreSQL's driver hides the server's zone behind its own, and `log_timezone` was taken as a guess.

**Fix.** The zone is taken out of the driver's greeting. See [the decision](../department-settings.md).

**Cost.** Under GSSAPI's encryption, the account or database must name a zone. That path is untested, for want of a key server.

**Test.** `DepartmentSettingsTest`, and the case DC13.
