package io.fencepost.node.routing;

import io.fencepost.protocol.Patch;
import io.fencepost.protocol.WriteId;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The keys that a library makes up for its own retries, as {@code write-id:BORN:RANDOM}. With a
 * date, such a key is a write id, whose receipt lasts for minutes and not for days. It travels as
 * an Idempotency-Key, since a proxy might drop another header, and the patch would then run twice.
 */
public final class MadeUpKeys {
  private static final String UNDATED = "write-id::";
  private static final Pattern DATED =
      Pattern.compile("write-id:(\\d{1,16}):([0-9a-f]{16})([0-9a-f]{16})");

  private static final Pattern WHOLE_UNDATED = Pattern.compile(UNDATED + "[0-9a-f]{32}");

  private MadeUpKeys() {}

  public static void identify(Patch.Builder patch, String key) {
    Matcher dated = DATED.matcher(key);
    if (dated.matches()) {
      patch.setWriteId(
          WriteId.newBuilder()
              .setBornMs(Long.parseLong(dated.group(1)))
              .setClient(Long.parseUnsignedLong(dated.group(2), 16))
              .setSequence(Long.parseUnsignedLong(dated.group(3), 16)));
    } else {
      patch.setIdempotencyKey(key);
    }
  }

  /** Whether its sender takes a new key after TOO_OLD, unless it has lost a copy. */
  public static boolean canBeRenewed(Patch patch) {
    return patch.hasWriteId() || WHOLE_UNDATED.matcher(patch.getIdempotencyKey()).matches();
  }

  /** Its sender then needs the log's time, to date its next one. */
  public static boolean isOn(Patch patch) {
    return patch.hasWriteId() || patch.getIdempotencyKey().startsWith(UNDATED);
  }
}
