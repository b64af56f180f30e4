# N244. `--force` and `init` let two databases share a table

**How it showed.** By reading, and then in tests: under a second address for one server, both got past the refusal of [D16](D16-two-databases-share-a-row.md).

**Who found it.** It came up while other bugs were being fixed and checked. Who saw it first was not recorded.

**Cause.** What the servers said was a problem like any other, they were not asked once another problem was found, and `init` asks no server.

**Fix.** They are always asked. `--force` does not pass a shared table, and `add` needs the answers of both. `init` refuses two tables of one name on one kind of server, and says to add the second.
So a database cannot be added while another with a table of that name is down. `set` does not wait for that, since a move may be urgent, and only warns if a server is silent.

**Test.** `GuideExamplesTest` and `DatabaseChecksTest.initFoundsNothingOnTwoTablesThatMayBeOne`.

An independent check found that `set --force` to a silent server still got past. A `set` that is forced past a problem now needs both servers' answers, like `add` (`GuideExamplesTest`).
One whose own check passes still only warned if the other server was silent, which is [N461](N461-set-beside-a-silent-database.md).

A second check read that change, and found no fault. A check that passes has found no shared table, so the look that was dropped for it could never refuse.
