# N986. A tied update passed what MariaDB had lost

**How it showed.** MariaDB lost a short stay in a bed, and the next patient got that bed before the rewind. The earlier stay was then parked as a conflict for good. The rewind's author foresaw it, and wrote the case.

It has the cause, the fix and the tests of [QK5](QK5-mariadb-fail-over-leaves-an-older-value.md).
