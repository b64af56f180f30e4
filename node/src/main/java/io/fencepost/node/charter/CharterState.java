package io.fencepost.node.charter;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import io.fencepost.node.base.DamagedDataException;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.PlacementState;
import io.fencepost.protocol.wire.Messages;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The placement group's state: the latest committed charter. It changes only by replay, on the
 * log's thread. Any thread may read it.
 */
public final class CharterState {
  private static final int FORMAT = 1;
  private static final String FILE = "charter";

  private volatile Charter charter = Charter.getDefaultInstance();

  /** Its version is 0 until the first leader has logged the founding charter. */
  public Charter charter() {
    return charter;
  }

  public static byte[] entryOf(Charter charter) {
    return PlacementState.newBuilder().setFormat(FORMAT).setCharter(charter).build().toByteArray();
  }

  /** Of two entries that were made from the same charter, only the first counts. */
  public void replay(ByteBuffer entry) {
    Charter proposed = decode(entry);
    if (proposed.getVersion() > charter.getVersion()) {
      charter = proposed;
    }
  }

  public static void save(Charter charter, Path folder) {
    try {
      Files.write(folder.resolve(FILE), entryOf(charter), CREATE, WRITE, SYNC);
    } catch (IOException failed) {
      throw new UncheckedIOException(failed);
    }
  }

  public void load(Path folder) {
    try {
      charter = decode(ByteBuffer.wrap(Files.readAllBytes(folder.resolve(FILE))));
    } catch (IOException unreadable) {
      throw new DamagedDataException("the placement group's snapshot cannot be read", unreadable);
    }
  }

  private static Charter decode(ByteBuffer bytes) {
    PlacementState state;
    try {
      state = Messages.parseStored(PlacementState.parser(), CodedInputStream.newInstance(bytes));
    } catch (InvalidProtocolBufferException malformed) {
      // It has passed its checksum, so the other replicas have the same bytes.
      throw new IllegalStateException("The placement group's charter cannot be read", malformed);
    }
    if (state.getFormat() > FORMAT) {
      throw new IllegalStateException(
          "The placement group has format %d, and this version reads up to %d. Upgrade this node."
              .formatted(state.getFormat(), FORMAT));
    }
    return state.getCharter();
  }
}
