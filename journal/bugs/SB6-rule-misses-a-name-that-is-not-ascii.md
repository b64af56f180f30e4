# SB6. A rule missed a certificate whose name is not ASCII

**How it showed.** After `access deny ward-bodø`, that certificate still wrote every part.

**Who found it.** An independent check of the clients and connectors.

**Cause.** The manual's recipe called `openssl req` without `-utf8`, so the name was encoded twice. No rule fitted it.

**Fix.** The recipe has `-utf8`. A mistyped name still fits no certificate, and nothing says so. A rule for `*` closes that door.

**Test.** The case SB6, which runs the manual's own function.
