# QB3. A tying field in a text column was missed

**How it showed.** All 40 valid hand-overs were parked, since each leaving went before its coming.

**Who found it.** An independent check of delivery.

**Cause.** A column of text gives its JSON back as a string, in which the field `/duty/ward` was not found. So an update that cleared the field seemed to leave it null.

**Fix.** A string on the way to a tying field is read as JSON, in a row and in a part. If it is none, the update counts as tied.

**Test.** `PrecedenceTest`, and the case QB3.
