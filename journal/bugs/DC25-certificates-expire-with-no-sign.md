# DC25. Certificates expired with no sign

**How it showed.** The manual said so. Open connections go on, so the first sign was a restart after which a node could reach nobody.

**Who found it.** An independent reading of the manual.

**Cause.** Only the start and each handshake looked at the dates.

**Fix.** Each node reports when its own certificate, its CA's and the first of its callers' end. Status warns 30 days before, and raises an alarm 7 days before.

**Cost.** One entry in memory for each caller's connection.

**Test.** `TlsGateTest`, and `StatusSummaryTest.tellsOfCertificatesThatEndSoon`.
