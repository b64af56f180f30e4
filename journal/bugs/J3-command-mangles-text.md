# J3. Without a locale, the command saves damaged text

**How it showed.** With `LANG` unset, `patch` saved "50 µg" with replacement characters, and `get patient/Björk` printed the record of `patient/Bjørk`. The case
is `lab/cases/J3-cli-mangles-text-without-a-locale`.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** The JVM decodes its arguments by the locale, and puts U+FFFD for each byte that it cannot decode.

**Fix.** The launcher sets `LC_ALL=C.UTF-8` if the locale is plain ASCII, and every command refuses an argument with U+FFFD. The cost: a key that really holds
that character, such as one that this bug made, can be reached only over HTTP or from a client.

**Test.** `ScriptsTest`.

An independent check read the fix for ways round it, saw its test fail without it, and found nothing.
