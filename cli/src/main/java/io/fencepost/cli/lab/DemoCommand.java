package io.fencepost.cli.lab;

import io.fencepost.harness.demo.Demo;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Help.Ansi;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

@Command(
    name = "demo",
    description =
        "Starts a real cluster, shows the failures that it survives, checks every database, and"
            + " cleans up. Takes about a minute.")
final class DemoCommand implements Callable<Integer> {
  @Spec CommandSpec command;

  @Override
  public Integer call() throws IOException {
    Demo demo = new Demo(command.commandLine().getOut(), Ansi.AUTO.enabled());
    return demo.run() ? ExitCode.OK : ExitCode.SOFTWARE;
  }
}
