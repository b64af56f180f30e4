package io.fencepost.harness.crew;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationFeature;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;

/** A connection between two machines of a benchmark. A message is its length, then its JSON. */
final class Link implements AutoCloseable {
  /** The clock is asked ten times a second, so a machine that is silent for so long is lost. */
  static final int SILENCE_MILLIS = 60_000;

  private static final int MOST_MESSAGE_BYTES = 512 << 20;
  private static final ObjectMapper JSON =
      new ObjectMapper()
          .disable(SerializationFeature.FAIL_ON_EMPTY_BEANS)
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

  final Socket socket;
  final DataInputStream in;
  final DataOutputStream out;

  Link(Socket socket) throws IOException {
    socket.setTcpNoDelay(true);
    this.socket = socket;
    this.in = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
    this.out = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
  }

  void send(Message message) throws IOException {
    sendJson(message);
  }

  void sendJson(Object value) throws IOException {
    byte[] json = JSON.writeValueAsBytes(value);
    out.writeInt(json.length);
    out.write(json);
    out.flush();
  }

  <T extends Message> T receive(Class<T> expected) throws IOException {
    Message message = receiveJson(Message.class);
    if (!expected.isInstance(message)) {
      throw new IOException(
          peer() + ": " + (message instanceof Message.Failed failed ? failed.reason() : message));
    }
    return expected.cast(message);
  }

  <T> T receiveJson(Class<T> type) throws IOException {
    try {
      int length = in.readInt();
      if (length < 0 || length > MOST_MESSAGE_BYTES) {
        throw new IOException("what it sent is not of this benchmark");
      }
      return JSON.readValue(in.readNBytes(length), type);
    } catch (IOException e) {
      throw new IOException(
          "lost the machine %s; see what it printed (%s)".formatted(peer(), e), e);
    }
  }

  String peer() {
    return socket.getInetAddress().getHostAddress();
  }

  @Override
  public void close() {
    try {
      socket.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
