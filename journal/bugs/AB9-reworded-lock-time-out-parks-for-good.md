# AB9. A reworded time-out parks a valid update

**How it showed.** A clerk held a row for five seconds. A procedure's handler raised the delivery's time-out again with a state of its own, and the update was parked as rejected, on both servers. Nothing is lost, and a retry by the operator applies it.

**Who found it.** An independent tester of the connectors.

**Cause.** A delivery waits far less for a lock than a department's session, and a failure is judged by its state and number alone.

**Fix.** [A refusal counts only if the statements would have waited for a lock, and none took that long](../hidden-time-outs.md).
Looking for the server's words in the message would miss a handler that drops them, and a server in another language.

**Test.** `HiddenTimeOutTest`, and the case AB9.
