package io.fencepost.targets.jdbc.postgres;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.regex.Pattern;

/**
 * Takes the time zone out of the first message of PostgreSQL's driver. The driver always names one,
 * which overrules those of the server, the database, the account and the URL. An ordinary account
 * cannot even learn the server's afterwards. See journal/department-settings.md.
 */
public final class PostgresGreeting extends FilterOutputStream {
  /** A length and a version. A request for encryption has nothing more. */
  private static final int HEADER_BYTES = 8;

  private static final int PROTOCOL = 3;
  private static final Pattern ZONE =
      Pattern.compile("\\A((?:[^\0]++\0[^\0]*+\0)*?)TimeZone\0[^\0]*+\0");

  private boolean isOver;

  /** Whatever else is written passes unchanged. */
  public PostgresGreeting(OutputStream out) {
    super(out);
  }

  @Override
  public void write(byte[] bytes, int from, int length) throws IOException {
    boolean isFirst = !isOver && length > HEADER_BYTES;
    isOver |= isFirst;
    ByteBuffer message = ByteBuffer.wrap(bytes);
    if (!isFirst || message.getInt(from) != length || message.getShort(from + 4) != PROTOCOL) {
      out.write(bytes, from, length);
      return;
    }
    String pairs = new String(bytes, from + HEADER_BYTES, length - HEADER_BYTES, ISO_8859_1);
    byte[] kept = ZONE.matcher(pairs).replaceFirst("$1").getBytes(ISO_8859_1);
    int size = HEADER_BYTES + kept.length;
    out.write(ByteBuffer.allocate(size).putInt(size).put(bytes, from + 4, 4).put(kept).array());
  }
}
