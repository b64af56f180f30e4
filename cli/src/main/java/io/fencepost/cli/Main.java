package io.fencepost.cli;

import io.fencepost.cli.cluster.AccessCommand;
import io.fencepost.cli.cluster.BackupCommand;
import io.fencepost.cli.cluster.InitCommand;
import io.fencepost.cli.cluster.NodesCommand;
import io.fencepost.cli.cluster.ShardsCommand;
import io.fencepost.cli.cluster.StatusCommand;
import io.fencepost.cli.database.DatabaseCommand;
import io.fencepost.cli.database.ImportCommand;
import io.fencepost.cli.entity.EditCommand;
import io.fencepost.cli.entity.EraseCommand;
import io.fencepost.cli.entity.GetCommand;
import io.fencepost.cli.entity.HistoryCommand;
import io.fencepost.cli.entity.PatchCommand;
import io.fencepost.cli.lab.LabCommands;
import io.fencepost.cli.text.TextTable;
import io.fencepost.client.UnknownOutcomeException;
import io.fencepost.node.base.Build;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.HelpCommand;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.UnmatchedArgumentException;

/**
 * The {@code fencepost} command.
 *
 * <p>A subcommand reports a failure by throwing an exception whose message says what to do. That
 * message is all that the user sees, unless the exception is of a kind that only a bug can cause.
 */
@Command(
    name = "fencepost",
    description = "Fenced locks and ordered, exactly-once updates across many databases.",
    versionProvider = Main.Version.class,
    mixinStandardHelpOptions = true,
    scope = ScopeType.INHERIT,
    usageHelpAutoWidth = true)
public final class Main {
  /** A script may retry after any other failure of a write, but not blindly after this one. */
  public static final int OUTCOME_UNKNOWN = 3;

  /** The command did its work, but what it printed was lost. The number is that of sysexits.h. */
  private static final int OUTPUT_LOST = 74;

  private static final List<String> HELP_OPTIONS = List.of("-h", "--help", "-V", "--version");

  private static final List<Class<?>> COMMANDS =
      List.of(
          ClusterCommand.class,
          NodeCommand.class,
          InitCommand.class,
          GetCommand.class,
          PatchCommand.class,
          EditCommand.class,
          HistoryCommand.class,
          EraseCommand.class,
          StatusCommand.class,
          DatabaseCommand.class,
          ImportCommand.class,
          BackupCommand.class,
          NodesCommand.class,
          ShardsCommand.class,
          AccessCommand.class,
          StoreCommand.class,
          PrepareCommand.class,
          HelpCommand.class);

  static final class Version implements CommandLine.IVersionProvider {
    @Override
    public String[] getVersion() {
      return new String[] {"fencepost " + Build.NAME};
    }
  }

  private Main() {}

  public static void main(String[] arguments) {
    tuneNetty();
    System.exit(commandLine(arguments).execute(arguments));
  }

  /** Netty reads these once, when it is loaded. journal/wire.md has what they save. */
  private static void tuneNetty() {
    System.getProperties().putIfAbsent("io.netty.leakDetection.level", "disabled");
    // A loop's next timer is then set when it changes, and not each time that the loop sleeps.
    System.getProperties().putIfAbsent("io.netty.channel.epoll.epollWaitThreshold", "0");
    // Its first event of each kind generates a class, on a loop, just as a node has begun to lead.
    System.getProperties().putIfAbsent("io.netty.jfr.enabled", "false");
  }

  /**
   * It takes half a second to load all commands, so one that the arguments name is loaded alone.
   */
  public static CommandLine commandLine(String... arguments) {
    List<Class<?>> commands = new ArrayList<>(COMMANDS);
    if (Main.class.getResource("lab/LabCommands.class") != null) {
      commands.addAll(LabCommands.all());
    }
    String first = arguments.length == 0 ? "" : arguments[0];
    List<Class<?>> named =
        commands.stream()
            .filter(
                it ->
                    it != HelpCommand.class && it.getAnnotation(Command.class).name().equals(first))
            .toList();
    CommandLine line = new CommandLine(new Main());
    (named.isEmpty() ? commands : named).forEach(line::addSubcommand);
    return line.setCaseInsensitiveEnumValuesAllowed(true)
        .setExpandAtFiles(false)
        .setExecutionStrategy(Main::runUnlessGarbled)
        .setParameterExceptionHandler(Main::reportMisuse)
        .setExecutionExceptionHandler(Main::reportFailure);
  }

  /** The JVM puts U+FFFD for what it cannot decode, which makes different keys the same. */
  private static int runUnlessGarbled(ParseResult parsed) {
    if (parsed.originalArgs().stream().anyMatch(argument -> argument.contains("\uFFFD"))) {
      throw new ParameterException(
          parsed.commandSpec().commandLine(),
          "An argument is not text in this locale's encoding. Use UTF-8, and LC_ALL=C.UTF-8.");
    }
    int exitCode = new CommandLine.RunLast().execute(parsed);
    refuseStrayHelp(parsed);
    return exitCode == ExitCode.OK && System.out.checkError() ? reportLostOutput(parsed) : exitCode;
  }

  /** A key such as -hQ7 passes for a wish for help, and a script takes exit code 0 for done. */
  private static void refuseStrayHelp(ParseResult parsed) {
    List<CommandLine> commands = parsed.asCommandLineList();
    List<String> arguments = parsed.originalArgs();
    boolean asksOnlyForHelp =
        arguments.size() == commands.size() && arguments.stream().anyMatch(HELP_OPTIONS::contains);
    if (commands.stream().anyMatch(Main::isAskedForHelp) && !asksOnlyForHelp) {
      throw new ParameterException(
          commands.get(commands.size() - 1),
          "Nothing was done, since an argument asks for help or the version."
              + " Put -- before a key or a command that has a leading hyphen.");
    }
  }

  private static boolean isAskedForHelp(CommandLine command) {
    return command.isUsageHelpRequested() || command.isVersionHelpRequested();
  }

  private static int reportLostOutput(ParseResult parsed) {
    List<CommandLine> commands = parsed.asCommandLineList();
    CommandLine command = commands.get(commands.size() - 1);
    Object subcommand = command.getCommand();
    boolean isWrite =
        (subcommand instanceof PatchCommand || subcommand instanceof EditCommand)
            && !isAskedForHelp(command);
    command
        .getErr()
        .println(
            command.getCommandSpec().qualifiedName()
                + ": It succeeded, but its output could not be written.");
    return isWrite ? OUTCOME_UNKNOWN : OUTPUT_LOST;
  }

  private static int reportMisuse(ParameterException misuse, String[] arguments) {
    CommandLine command = misuse.getCommandLine();
    String name = command.getCommandSpec().qualifiedName();
    if (arguments.length == 0) {
      command.usage(command.getErr());
    } else {
      command.getErr().println(name + ": " + misuse.getMessage());
      UnmatchedArgumentException.printSuggestions(misuse, command.getErr());
      command.getErr().println("See '" + name + " --help'.");
    }
    return ExitCode.USAGE;
  }

  private static int reportFailure(Exception thrown, CommandLine command, ParseResult parsed) {
    Throwable failure = unwrap(thrown);
    // FENCEPOST_DEBUG shows where an expected failure came from. It is off because a stack trace
    // buries the advice, so set it only to look into a failure. No gain was measured, and it has no
    // journal entry.
    if (isBug(failure) || System.getenv("FENCEPOST_DEBUG") != null) {
      thrown.printStackTrace(command.getErr());
    } else {
      // The message of a file system's exception is often no more than the path.
      String message =
          failure instanceof FileSystemException ? failure.toString() : failure.getMessage();
      // It may quote a key, or a database's own words.
      (command.getCommandSpec().qualifiedName() + ": " + message)
          .lines()
          .forEach(line -> command.getErr().println(TextTable.printable(line.replace('\t', ' '))));
    }
    return failure instanceof UnknownOutcomeException ? OUTCOME_UNKNOWN : ExitCode.SOFTWARE;
  }

  private static Throwable unwrap(Throwable failure) {
    Throwable cause = failure.getCause();
    boolean isWrapper =
        failure instanceof CompletionException
            || failure instanceof ExecutionException
            || (failure instanceof UncheckedIOException
                && cause instanceof IOException
                && cause.toString().equals(failure.getMessage()));
    return isWrapper && cause != null ? unwrap(cause) : failure;
  }

  private static boolean isBug(Throwable failure) {
    return failure.getMessage() == null
        || failure instanceof Error
        || failure instanceof NullPointerException
        || failure instanceof ClassCastException
        || failure instanceof IndexOutOfBoundsException;
  }
}
