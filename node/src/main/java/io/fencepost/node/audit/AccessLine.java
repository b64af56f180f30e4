package io.fencepost.node.audit;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.common.base.Ascii;
import io.fencepost.core.rights.Rights;
import io.fencepost.protocol.EntityRecord;
import io.fencepost.protocol.Part;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.Response;
import io.fencepost.protocol.Update;
import io.fencepost.protocol.wire.Records;
import java.io.IOException;
import java.time.Instant;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * One request and how it ended. It keeps names and no value, and little of a name that is too long
 * to be real.
 *
 * @param from the address of the caller, or of the node that passed its request on
 * @param shown the databases whose parts the answer had
 * @param named those that a write had parts, tests or events for
 */
record AccessLine(
    Instant time,
    String caller,
    String from,
    String actor,
    String operation,
    String entity,
    Collection<String> shown,
    Collection<String> named,
    String outcome,
    long version) {
  private static final int LONGEST_TEXT = 512;
  private static final int LONGEST_DATABASE = 128;
  private static final int MOST_DATABASES = 128;

  static AccessLine of(Request request, String from, Response response) {
    EntityRecord record =
        switch (response.getResultCase()) {
          case GRANTED -> response.getGranted().getRecord();
          case SAVED -> Records.in(response.getSaved());
          default -> response.getRecord();
        };
    return new AccessLine(
        Instant.now(),
        request.getSender().getName(),
        from,
        cut(request.getActor(), LONGEST_TEXT),
        Ascii.toLowerCase(request.getOperationCase().name()),
        cut(request.getEntity(), LONGEST_TEXT),
        record.getPartsList().stream().map(Part::getDatabase).toList(),
        namedBy(request),
        response.hasFailure() ? response.getFailure().getCode().name() : "OK",
        record.getVersion());
  }

  /** For a call that is about no entity, or was turned away unread. */
  static AccessLine ofCall(String caller, String from, String call, String outcome) {
    return new AccessLine(
        Instant.now(), caller, from, "", call, "", List.of(), List.of(), outcome, 0);
  }

  void writeTo(JsonGenerator json) throws IOException {
    json.writeStartObject();
    json.writeStringField("time", time.toString());
    writeText(json, "caller", caller);
    writeText(json, "from", from);
    writeText(json, "actor", actor);
    writeText(json, "operation", operation);
    writeText(json, "entity", entity);
    writeNames(json, "shown", shown);
    writeNames(json, "named", named);
    writeText(json, "outcome", outcome);
    if (version > 0) {
      json.writeNumberField("version", version);
    }
    json.writeEndObject();
    json.writeRaw('\n');
  }

  private static Set<String> namedBy(Request request) {
    Set<String> named = new LinkedHashSet<>();
    for (Update update : request.getCommit().getUpdatesList()) {
      update.getPartsList().forEach(part -> add(named, part.getDatabase()));
      update.getEventsList().forEach(event -> add(named, event.getDatabase()));
    }
    if (request.getPatch().getDeletesAll()) {
      named.add(Rights.ANY);
    }
    request.getPatch().getPartsList().forEach(part -> add(named, part.getDatabase()));
    request.getPatch().getEventsList().forEach(event -> add(named, event.getDatabase()));
    return named;
  }

  private static void add(Set<String> names, String database) {
    if (names.size() < MOST_DATABASES) {
      names.add(cut(database, LONGEST_DATABASE));
    }
  }

  private static String cut(String text, int longest) {
    return Ascii.truncate(text, longest, "...");
  }

  private static void writeText(JsonGenerator json, String field, String text) throws IOException {
    if (!text.isEmpty()) {
      json.writeStringField(field, text);
    }
  }

  private static void writeNames(JsonGenerator json, String field, Collection<String> names)
      throws IOException {
    if (!names.isEmpty()) {
      json.writeFieldName(field);
      json.writeArray(names.toArray(String[]::new), 0, names.size());
    }
  }
}
