# WA2. A lax procedure cuts a value

**How it showed.** A dose of 500 was stored as 127 by a procedure that was made in a lax mode, on a strict server.

**Who found it.** An independent check of the connectors.

**Cause.** Warnings were read only if the session was lax. The server also forgets a warning at the next statement that uses a table.

**Fix.** Warnings are always read, as in WA9. **It is still open** where a lax procedure, trigger or compound statement goes on to another statement. Refusing all such code would stop every department whose routines came from an old dump.

**Cost.** See WA9.

**Test.** `SilentChangesTest`, and the case WA2.
