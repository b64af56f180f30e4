package io.fencepost.cli;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.StreamWriteFeature;
import com.google.protobuf.ByteString;
import io.fencepost.protocol.AppliedWrite;
import io.fencepost.protocol.QueuedEvent;
import io.fencepost.protocol.RunningHash;
import io.fencepost.protocol.StoredEntity;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.List;

/** Prints what a store holds, one JSON object to a line. */
final class StoreLines implements AutoCloseable {
  private static final JsonFactory JSON =
      JsonFactory.builder().disable(StreamWriteFeature.AUTO_CLOSE_TARGET).build();
  private static final long HASH_OF_DELETION = RunningHash.ofValue(ByteString.EMPTY);

  private final JsonGenerator out;

  StoreLines(OutputStream stream) throws IOException {
    out = JSON.createGenerator(stream).setRootValueSeparator(null);
  }

  private static boolean isJson(String text) {
    try (JsonParser parser = JSON.createParser(text)) {
      return parser.nextToken() != null && parser.skipChildren().nextToken() == null;
    } catch (IOException e) {
      return false;
    }
  }

  /**
   * A brief history has no values, nor has an update with only events. Such lines leave the field
   * out, since null means deleted.
   */
  void print(AppliedWrite write) {
    try {
      begin(write.getEntity(), write.getToken());
      if (!write.getValue().isEmpty() || write.getValueHash() == HASH_OF_DELETION) {
        printValue(write.getValue());
      }
      if (write.getEventsCount() > 0) {
        printEvents(write.getEventsList());
      }
      end();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void print(StoredEntity entity) {
    try {
      begin(entity.getEntity(), entity.getToken());
      out.writeNumberField("count", entity.getCount());
      printValue(entity.getValue());
      end();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() throws IOException {
    out.close();
  }

  private void begin(String entity, long token) throws IOException {
    out.writeStartObject();
    out.writeStringField("entity", entity);
    out.writeNumberField("token", token);
  }

  private void printEvents(List<QueuedEvent> events) throws IOException {
    out.writeArrayFieldStart("events");
    for (QueuedEvent event : events) {
      out.writeStartObject();
      out.writeStringField("type", event.getType());
      if (!event.getValue().isEmpty()) {
        printValue(event.getValue());
      }
      out.writeEndObject();
    }
    out.writeEndArray();
  }

  private void printValue(ByteString value) throws IOException {
    String text = value.isEmpty() ? "null" : value.toStringUtf8();
    out.writeFieldName("value");
    if (isJson(text)) {
      // In JSON, a raw line break can only be white space.
      out.writeRawValue(text.replace('\n', ' ').replace('\r', ' '));
    } else {
      out.writeString(text);
    }
  }

  private void end() throws IOException {
    out.writeEndObject();
    out.writeRaw('\n');
  }
}
