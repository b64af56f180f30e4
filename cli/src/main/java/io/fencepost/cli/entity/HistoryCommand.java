package io.fencepost.cli.entity;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Strings;
import io.fencepost.cli.calls.NodeLinks;
import io.fencepost.client.Fencepost;
import io.fencepost.client.FencepostException;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.TrailRow;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "history",
    description = {
      "Prints an entity's updates from the history database, oldest first, a line of JSON each.",
      "It first waits until that database has the latest. If it does not, the command prints what"
          + " is there, and fails."
    },
    footerHeading = "%nExample:%n",
    footer = "  fencepost history patient/42 | jq 'select(.parts.adt) | {time, caller, actor}'")
public final class HistoryCommand implements Runnable {
  @Mixin private ClientOptions client;

  @Parameters(paramLabel = "ENTITY", description = "The entity's key.")
  private String entity;

  @Override
  public void run() {
    try (NodeLinks links = new NodeLinks()) {
      Charter charter = links.newestCharter(client.endpoints().addresses());
      Trail trail =
          Trail.of(links, charter)
              .orElseThrow(
                  () ->
                      new IllegalStateException(
                          "No database keeps a history. Add one with the option \"receives\": \"all\"."));
      Database history = trail.database();
      Optional<String> doubt = doubtAbout(history, () -> hasLatest(history));
      trail.rowsOf(entity).forEach(this::print);
      if (doubt.isPresent()) {
        throw new IllegalStateException(doubt.get());
      }
    }
  }

  /** No update names a closed history, so a wait for it would find nothing missing. */
  static Optional<String> doubtAbout(Database history, BooleanSupplier hasLatest) {
    if (history.getClosed()) {
      return Optional.of(
          "%s is being removed, and lacks whatever has been saved since."
              .formatted(history.getName()));
    }
    return hasLatest.getAsBoolean()
        ? Optional.empty()
        : Optional.of(
            "%s may lack the latest updates. See `fencepost status`.".formatted(history.getName()));
  }

  private boolean hasLatest(Database history) {
    try (Fencepost fencepost = client.connect()) {
      long version = fencepost.get(entity, client.options().withOnly()).version();
      return fencepost
          .awaitDelivery(entity, client.options(), version, history.getName())
          .delivered();
    } catch (FencepostException unanswered) {
      return false;
    }
  }

  private void print(TrailRow row) {
    ObjectNode line =
        JsonNodeFactory.instance
            .objectNode()
            .put("entity", entity)
            .put("token", row.getToken())
            .put("time", row.getTime())
            .put("caller", Strings.emptyToNull(row.getAuthor().getCaller()))
            .put("actor", Strings.emptyToNull(row.getAuthor().getActor()))
            .putRawValue("parts", RecordJson.onOneLine(row.getParts()))
            .putRawValue("events", RecordJson.onOneLine(row.getEvents()));
    System.out.writeBytes(RecordJson.printableLine(line));
  }
}
