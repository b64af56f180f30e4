package io.fencepost.cli.database;

import io.fencepost.cli.repair.DatabaseGiveUpCommand;
import io.fencepost.cli.repair.DatabaseLetByCommand;
import io.fencepost.cli.repair.DatabaseLostCommand;
import io.fencepost.cli.repair.DatabaseParkedCommand;
import io.fencepost.cli.repair.DatabaseReconcileCommand;
import io.fencepost.cli.repair.DatabaseResyncCommand;
import io.fencepost.cli.repair.DatabaseRetryCommand;
import io.fencepost.cli.repair.DatabaseRewindCommand;
import io.fencepost.cli.repair.DatabaseVerifyCommand;
import picocli.CommandLine.Command;

@Command(
    name = "database",
    description = "Keeps the list of databases, and steers the delivery of updates to each.",
    subcommands = {
      DatabaseListCommand.class,
      DatabaseDescribeCommand.class,
      DatabaseCheckCommand.class,
      DatabaseAddCommand.class,
      DatabaseSetCommand.class,
      DatabaseRemoveCommand.class,
      DatabasePauseCommand.class,
      DatabaseResumeCommand.class,
      DatabaseCapCommand.class,
      DatabaseParkedCommand.class,
      DatabaseRetryCommand.class,
      DatabaseLetByCommand.class,
      DatabaseVerifyCommand.class,
      DatabaseRewindCommand.class,
      DatabaseResyncCommand.class,
      DatabaseLostCommand.class,
      DatabaseCreateTablesCommand.class,
      DatabaseTakeOverCommand.class,
      DatabaseGiveUpCommand.class,
      DatabaseReconcileCommand.class,
    },
    footerHeading = "%nExamples:%n",
    footer = {
      "  fencepost database add lab jdbc:postgresql://lab-db/lab --options lab.json",
      "  fencepost database pause pharmacy",
      "  fencepost database cap pharmacy 20000",
      "  fencepost database resume pharmacy"
    })
public final class DatabaseCommand {}
