# H1. A node sent any file to any host

**How it showed.** One `database check` with `--password-file` made every node offer that file to the host in the URL, and nothing was logged.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** A node trusted a database's description, which anyone can send.

**Fix.** A node reads passwords only from the folder and the variables that its own configuration names, passes only listed parameters to a driver,
and logs each refusal ([passwords and hosts](../connection-policy.md)). Those who use password files must add `password_folder` before they upgrade.
That the passwords of that folder could still be sent to another host is [N242](N242-password-goes-to-any-host.md).

**Test.** `ConnectionPolicyTest`, `DatabasePasswordTest`, and the mutants `password-from-anywhere` and `any-host-allowed`. The case `H1-password-file`
says `gone`: the file stayed where it was.
