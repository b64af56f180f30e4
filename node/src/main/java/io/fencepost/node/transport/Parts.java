package io.fencepost.node.transport;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.regex.Pattern;

/** What both ends of a copy agree on. */
public final class Parts {
  public static final int BYTES = 512 << 10;

  /** A part that is only compared costs a read, and no write. */
  private static final int COMPARED_FOR_ONE_SENT = 4;

  private static final Pattern PLAIN_NAME = Pattern.compile("\\w[\\w.-]{0,199}");

  private Parts() {}

  /** Whether it can only name a file in the folder itself. */
  public static boolean isPlain(String name) {
    return PLAIN_NAME.matcher(name).matches();
  }

  /** What a part counts for at a pace. */
  static int costOf(int bytes, boolean held) {
    return Math.max(1, held ? bytes / COMPARED_FOR_ONE_SENT : bytes);
  }

  /** It is shorter if the file is. */
  public static ByteBuffer read(FileChannel file, long offset, int bytes) throws IOException {
    ByteBuffer part = ByteBuffer.allocate(bytes);
    for (int read = 0; read >= 0 && part.hasRemaining(); ) {
      read = file.read(part, offset + part.position());
    }
    return part.flip();
  }

  static ByteString digest(ByteBuffer part) {
    return ByteString.copyFrom(Hashing.sha256().hashBytes(part.duplicate()).asBytes());
  }
}
