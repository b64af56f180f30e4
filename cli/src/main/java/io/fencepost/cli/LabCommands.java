package io.fencepost.cli;

import java.util.List;

/** The commands that need the lab, which a release leaves out together with this class. */
final class LabCommands {
  private LabCommands() {}

  static List<Class<?>> all() {
    return List.of(
        DemoCommand.class,
        BenchCommand.class,
        PeerCommand.class,
        TortureCommand.class,
        SimulateCommand.class);
  }
}
