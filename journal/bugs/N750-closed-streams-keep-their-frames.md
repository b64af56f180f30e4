# N750. Closed streams kept their unfinished frames, and filled the heap

**How it showed.** `lab/promises/check/run --seed 143 --plan floods` at `4063861` broke P38, P62 and P80. After a flood of unfinished frames, a node ran out of memory and stopped. Nothing was lost.

**Who found it.** The independent check of the promises.

**Cause.** A stream that holds over 1 MiB gets a timer of 30 s, in case its client has stopped reading. Closing the stream gave its bytes back to the budget, but left the timer, which kept the stream and up to 9 MB of a frame.

**Fix.** Closing a stream cancels its timer, and a closed stream gets none. It costs nothing.

**Test.** `StalledStreamTest.noTimerKeepsAStreamThatWasDropped`, the mutant `timer-keeps-a-closed-stream`, and the case N750.
