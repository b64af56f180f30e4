package io.fencepost.cli.entity;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import io.fencepost.cli.calls.NodeLinks;
import io.fencepost.cli.text.Question;
import io.fencepost.cli.text.TextTable;
import io.fencepost.client.Change;
import io.fencepost.client.EntityRecord;
import io.fencepost.client.Fencepost;
import io.fencepost.core.base.Json;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.Limits;
import io.fencepost.protocol.SweepRequest;
import io.fencepost.protocol.TrailRow;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "erase",
    description = {
      "Deletes every part of those entities, and waits until no node and no followed backup holds"
          + " any value that they have had.",
      "It takes as long as updates are kept, which is ten minutes by default, and rewrites all"
          + " records once. So name many entities at a time. It says what it waits for, and you can"
          + " stop it and run it again."
    },
    exitCodeListHeading = "%nExit codes:%n",
    exitCodeList = {"0:They are erased.", "1:Copies may be left. Run it again."},
    footerHeading = "%nExample:%n",
    footer = "  fencepost erase patient/42 patient/57")
public final class EraseCommand implements Callable<Integer> {
  private static final long PAUSE_MILLIS = 1_000;

  @Mixin private ClientOptions client;
  @Mixin private Question question;

  @Parameters(paramLabel = "KEY", arity = "1..*", description = "The entities' keys.")
  private List<String> entities;

  // It lets an erasure end although the law demands that the audit trail stays. It is off because
  // copies are then left. See journal/erasure.md.
  @Option(
      names = "--keep-history",
      description = "Does not wait until the history database is rid of the values.")
  private boolean keepsHistory;

  @Option(
      names = "--forget-backup",
      paramLabel = "HOST:DIR",
      description = "That folder is followed no longer, so no erasure is to wait for it.")
  private List<String> forgottenBackups = new ArrayList<>();

  private final Set<String> said = new HashSet<>();

  @Override
  public Integer call() throws IOException, InterruptedException {
    checkArgument(
        entities.size() <= Limits.MAX_ERASED, "Name at most %s entities.", Limits.MAX_ERASED);
    try (NodeLinks links = new NodeLinks()) {
      Charter charter = links.newestCharter(client.endpoints().addresses());
      question.confirm(
          TextTable.printable(
              "This deletes %s in every database, for good."
                  .formatted(String.join(", ", entities))));
      try (ErasureRun run = new ErasureRun(links, charter, deleteParts())) {
        say(historyWaits(links, charter));
        for (List<String> waits; !(waits = waitsOf(run, links)).isEmpty(); ) {
          say(waits);
          Thread.sleep(PAUSE_MILLIS);
        }
      }
    }
    System.out.println(
        TextTable.printable(
            "Erased %s. No node and no followed backup holds the values. Other backups%s and what the databases keep of their own are yours to clear."
                .formatted(String.join(", ", entities), keepsHistory ? ", the history" : "")));
    return ExitCode.OK;
  }

  private SweepRequest deleteParts() {
    SweepRequest.Builder request = SweepRequest.newBuilder();
    try (Fencepost fencepost = client.connect()) {
      for (String entity : entities) {
        request.putVersions(
            entity, fencepost.update(entity, client.options(), EraseCommand::deletionOf).version());
      }
    }
    return request.addAllForgottenBackups(forgottenBackups).build();
  }

  private static Change deletionOf(EntityRecord record) {
    Change.Parts deletion = Change.none();
    for (String database : record.parts().keySet()) {
      deletion = deletion.delete(database);
    }
    return deletion;
  }

  /** The history counts only once no queue and no rewind can add to it. */
  private List<String> waitsOf(ErasureRun run, NodeLinks links) {
    List<String> waits = run.step();
    return waits.isEmpty() ? historyWaits(links, run.charter()) : waits;
  }

  private List<String> historyWaits(NodeLinks links, Charter charter) {
    Optional<Trail> history = Trail.of(links, charter).filter(any -> !keepsHistory);
    if (history.isEmpty()) {
      return List.of();
    }
    String name = history.get().database().getName();
    try {
      return entities.stream()
          .filter(entity -> history.get().rowsOf(entity).anyMatch(EraseCommand::holdsValues))
          .map(
              entity ->
                  "%s: fencepost_history has values of %s. Delete those rows there, or give --keep-history"
                      .formatted(name, entity))
          .toList();
    } catch (IllegalStateException unread) {
      return List.of(name + ": " + unread.getMessage());
    }
  }

  private static boolean holdsValues(TrailRow row) {
    try {
      return !row.getEvents().equals("[]")
          || Streams.stream(Json.parseUnambiguous(ByteString.copyFromUtf8(row.getParts())))
              .anyMatch(part -> !part.isNull());
    } catch (IOException repeatsAName) {
      return true;
    }
  }

  /** Each is said when it begins. */
  private void say(List<String> waits) {
    waits.stream()
        .filter(wait -> !said.contains(wait))
        .forEach(wait -> System.err.println(TextTable.printable("Waiting for " + wait)));
    said.clear();
    said.addAll(waits);
  }
}
