package io.fencepost.cli.lab;

import java.util.List;

/** The commands that need the lab, which a release leaves out together with this class. */
public final class LabCommands {
  private LabCommands() {}

  public static List<Class<?>> all() {
    return List.of(
        DemoCommand.class,
        BenchCommand.class,
        PeerCommand.class,
        TortureCommand.class,
        SimulateCommand.class);
  }
}
