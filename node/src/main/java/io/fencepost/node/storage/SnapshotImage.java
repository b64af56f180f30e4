package io.fencepost.node.storage;

import com.google.common.io.MoreFiles;
import com.google.protobuf.CodedInputStream;
import io.fencepost.protocol.HashRange;
import io.fencepost.protocol.ShardImage;
import io.fencepost.protocol.wire.Messages;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** The image in a snapshot's folder, whose range decides which of the records a store loads. */
public final class SnapshotImage {
  public static final String FILE = "shard-image";

  private SnapshotImage() {}

  public static ShardImage in(Path snapshot) throws IOException {
    return read(snapshot.resolve(FILE));
  }

  public static ShardImage read(Path file) throws IOException {
    return Messages.parseStored(
        ShardImage.parser(), CodedInputStream.newInstance(Files.readAllBytes(file)));
  }

  public static ShardImage narrowed(ShardImage image, HashRange range) {
    return image.getRange().equals(range)
        ? image
        : image.toBuilder().setRange(range).setInherited(true).build();
  }

  public static byte[] bytesIn(Path snapshot) throws IOException {
    return Files.readAllBytes(snapshot.resolve(FILE));
  }

  /**
   * Fills an empty folder with a snapshot of that part of another's range, by linking its files.
   */
  public static void narrow(Path snapshot, HashRange range, Path folder) throws IOException {
    for (Path file : MoreFiles.listFiles(snapshot)) {
      if (!file.endsWith(FILE)) {
        Files.createLink(folder.resolve(file.getFileName()), file);
      }
    }
    ShardImage image = narrowed(in(snapshot), range);
    Files.write(
        folder.resolve(FILE),
        image.toByteArray(),
        StandardOpenOption.CREATE_NEW,
        StandardOpenOption.SYNC);
  }
}
