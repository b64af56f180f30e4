package io.fencepost.cli.entity;

import com.fasterxml.jackson.databind.JsonNode;
import io.fencepost.client.Fencepost;
import io.fencepost.client.Patch;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "patch",
    description = {
      "Updates an entity in one request, and prints its new version and the changed parts.",
      "The operations are those of JSON Patch, and increment. All take effect, or none.",
      "It goes ahead while a database that is being imported is away, unless it changes that part,"
          + " and then lists the database under \"unknown_parts\"."
    },
    exitCodeListHeading = "%nExit codes:%n",
    exitCodeList = {
      "0:It is saved.",
      "1:Nothing was written, and never will be.",
      "2:The command line is wrong.",
      "3:It may be saved, now or later. Repeat it only with the same --idempotency-key."
    },
    footerHeading = "%nExample:%n",
    footer = {
      "  fencepost patch patient/42 \\",
      "    '{\"parts\": {\"billing\": [{\"op\":\"increment\", \"path\":\"/visits\", \"value\":1}]}}'"
    })
public final class PatchCommand implements Callable<Integer> {
  private static final String FORM =
      "{\"parts\": {DATABASE: [OPERATION, ...]}, \"events\": [{\"database\", \"type\", \"value\"}, ...]}, where either may be left out";

  @Mixin private ClientOptions client;
  @Mixin private CallOptions call;

  @Parameters(index = "0", paramLabel = "ENTITY", description = "The entity's key.")
  private String entity;

  @Parameters(
      index = "1",
      arity = "0..1",
      paramLabel = "JSON",
      defaultValue = "-",
      description = FORM + ". Default: read from stdin.")
  private String body;

  @Option(
      names = "--if-version",
      paramLabel = "V",
      description = "Refuses unless this is the entity's version.")
  private @Nullable Long ifVersion;

  @Option(
      names = "--idempotency-key",
      paramLabel = "KEY",
      description = "Makes the patch take effect once, however often it is run.")
  private @Nullable String idempotencyKey;

  @Override
  public Integer call() throws IOException {
    Patch patch = operations().returningParts();
    if (ifVersion != null) {
      patch = patch.ifVersion(ifVersion);
    }
    if (idempotencyKey != null) {
      patch = patch.idempotencyKey(idempotencyKey);
    }
    try (Fencepost fencepost = client.connect()) {
      System.out.writeBytes(
          RecordJson.line(fencepost.patch(entity, call.addTo(client.options()), patch)));
    }
    return ExitCode.OK;
  }

  private Patch operations() throws IOException {
    byte[] json =
        body.equals("-") ? System.in.readAllBytes() : body.getBytes(StandardCharsets.UTF_8);
    JsonNode document = RecordJson.parse(json, "The patch");
    JsonNode parts = document.path("parts");
    JsonNode events = document.path("events");
    int fields = (parts.isObject() ? 1 : 0) + (events.isArray() ? 1 : 0);
    if (fields == 0
        || document.size() != fields
        || !parts.valueStream().allMatch(JsonNode::isArray)
        || !events.valueStream().allMatch(PatchCommand::isEvent)) {
      throw new IllegalArgumentException("Write the patch as " + FORM + ".");
    }
    Patch patch = Patch.create();
    for (Map.Entry<String, JsonNode> part : parts.properties()) {
      patch = patch.operations(part.getKey(), RecordJson.textOf(part.getValue()));
    }
    for (JsonNode event : events) {
      patch =
          patch.event(
              event.get("database").asText(),
              event.get("type").asText(),
              RecordJson.textOf(event.get("value")));
    }
    return patch;
  }

  private static boolean isEvent(JsonNode event) {
    return event.size() == 3
        && event.path("database").isTextual()
        && event.path("type").isTextual()
        && event.has("value");
  }
}
