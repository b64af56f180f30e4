package io.fencepost.core.marks;

import io.fencepost.protocol.LineageNote;
import io.fencepost.protocol.Progress;

/** What the markers need of their reign's log. */
public interface MarkLog {
  /** Notes are replayed in the order added, or the reign ends. */
  void add(LineageNote note);

  void add(Progress progress, Runnable replayed);
}
