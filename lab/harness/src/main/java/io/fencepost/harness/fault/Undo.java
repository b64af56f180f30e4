package io.fencepost.harness.fault;

import java.io.IOException;
import java.util.List;

/** Ends one fault. Other faults on the same process stay in force. */
@FunctionalInterface
public interface Undo {
  Undo NOTHING = () -> {};

  void run() throws IOException;

  static Undo all(List<Undo> undos) {
    return () -> {
      for (Undo undo : undos) {
        undo.run();
      }
    };
  }
}
