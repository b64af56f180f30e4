# TB15. A URL's zone and a database's style of intervals were overridden

**How it showed.** A time was stored nine hours late, and an interval of -26 hours as -22.

**Who found it.** An independent check of the connectors.

**Cause.** Every transaction forced both settings.

**Fix.** That of [DC13](DC13-times-are-read-in-the-zone-of-the-log.md) and [FD13](FD13-zero-draws-no-id-in-a-statement.md).

**Test.** `DepartmentSettingsTest`, and the case TB15.
