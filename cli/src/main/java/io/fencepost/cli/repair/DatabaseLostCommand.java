package io.fencepost.cli.repair;

import io.fencepost.cli.calls.Endpoints;
import io.fencepost.cli.text.Question;
import io.fencepost.node.status.ClusterStatus;
import io.fencepost.protocol.Loss;
import io.fencepost.protocol.QueueControl;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "lost",
    description = {
      "Lists the acknowledged updates that a database will never get, by entity and range of tokens.",
      "The database lost them by going back in time (went_back), or had their token from elsewhere"
          + " (token_taken), or an operator decided against them (passed_over, given_up). They stay listed"
          + " until they are accepted. Until then, the first two kinds make `verify` and `resync`"
          + " exit with 5, and every kind holds back the entity's locks that wait for this database."
          + " Those marked unsure may have arrived all the same, so look in the database first."
    },
    footerHeading = "%nExamples:%n",
    footer = {
      "  fencepost database lost billing",
      "  fencepost database lost billing --show",
      "  fencepost database lost billing --json --accept > lost.jsonl"
    })
public final class DatabaseLostCommand implements Callable<Integer> {
  @Mixin private Endpoints endpoints;
  @Mixin private Question question;

  @Parameters(paramLabel = "NAME")
  private String name;

  @Option(names = "--json", description = "Prints one JSON object on each line.")
  private boolean json;

  // It lets `verify` and `resync` exit with 0 again. It is off because nothing else keeps the list.
  // Give it once the department has that. No gain was measured. See journal/repairs.md.
  @Option(
      names = "--accept",
      description = "Takes each off the list once it is printed. Keep what is printed.")
  private boolean accept;

  // It tells the department which orders are missing. It is off because a patient's data may end in
  // a terminal or a log. Give it where that data may be seen. See journal/kept-updates.md.
  @Option(
      names = "--show",
      description =
          "Prints the lost updates themselves, as far as they are still kept: one JSON object on"
              + " each line, with the part and the events.")
  private boolean show;

  private long printed;
  private long shown;

  @Override
  public Integer call() throws InterruptedException, IOException {
    if (show && accept) {
      throw new IllegalArgumentException("Give either --show or --accept.");
    }
    try (ParkingCalls parking = new ParkingCalls(endpoints, name);
        ComparisonCalls calls = new ComparisonCalls(endpoints)) {
      if (accept) {
        question.confirm(
            "The losses of %s are printed, and then taken off the list.".formatted(name));
      }
      new Losses(calls, name)
          .forEachPage(
              page -> {
                if (show) {
                  show(new KeptLosses(calls, name).of(page));
                  printed += Losses.linesOf(page).size();
                } else {
                  print(Losses.linesOf(page));
                }
                if (accept) {
                  accept(page, parking);
                }
              });
    }
    System.err.printf("Ranges of lost updates%s: %d.%n", accept ? " accepted" : "", printed);
    if (show) {
      System.err.printf("Updates of those that are still kept: %d.%n", shown);
    }
    return ExitCode.OK;
  }

  private void show(List<KeptLosses.Update> updates) {
    updates.forEach(update -> System.out.print(ClusterStatus.toJson(update)));
    shown += updates.size();
  }

  private void print(List<Losses.Line> lines) {
    if (json) {
      lines.forEach(line -> System.out.print(ClusterStatus.toJson(line)));
    } else {
      System.out.print(Losses.table(lines));
    }
    if (System.out.checkError()) {
      throw new IllegalStateException("The list could not be written, so the rest of it is kept.");
    }
    printed += lines.size();
  }

  /** One that a split takes away meanwhile stays listed. */
  private static void accept(List<Loss> page, ParkingCalls parking) throws InterruptedException {
    parking.tellOwner(
        page.get(0).getEntity(), QueueControl.newBuilder().addAllAcceptedLosses(page));
  }
}
