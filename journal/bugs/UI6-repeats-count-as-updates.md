# UI6. Repeats and tests counted as updates

**How it showed.** It was seen once in a browser, with stand-in databases.

**Who found it.** An independent check of the console.

**Cause.** Each success counted.

**Fix.** A version counts once, and a patch of only tests not at all.

**Cost.** None was measured.

**Test.** `SamplerTest.neitherARepeatNorAMereTestIsAnUpdate`.
