package io.fencepost.core.marks;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.LineageImage;
import io.fencepost.protocol.NamedReign;
import java.util.Comparator;
import java.util.List;

/** Reads from a shard's outline which databases were getting its marks. */
public final class Witnesses {
  /** Outlines of one shard, by the place in its log that each is from. */
  public static final Comparator<LineageImage> BY_AGE =
      Comparator.comparingLong(LineageImage::getHistory)
          .thenComparingLong(it -> reignOf(it).getNumber())
          .thenComparingLong(it -> reignOf(it).getEntries());

  private Witnesses() {}

  /**
   * Those that would have got a later mark, had the shard gone on from there. One that has never
   * had a mark counts only while none has.
   */
  public static List<Database> among(List<Database> listed, LineageImage outline) {
    List<Database> marked =
        listed.stream().filter(it -> outline.getMarkedList().contains(it.getId())).toList();
    return (marked.isEmpty() ? listed : marked)
        .stream()
            .filter(it -> !outline.getPausedList().contains(it.getId()))
            .filter(it -> !outline.getSilentList().contains(it.getId()))
            .toList();
  }

  /** As an outline has it. */
  public static long addressOf(Database database) {
    return Hashing.farmHashFingerprint64().hashString(database.getAddress(), UTF_8).asLong();
  }

  /** Whether the shard has never marked it at its listed address, where an old copy may be. */
  static boolean hasMoved(Database listed, LineageImage outline) {
    return outline.getAddressesOrDefault(listed.getId(), addressOf(listed)) != addressOf(listed);
  }

  private static NamedReign reignOf(LineageImage outline) {
    return outline.getReignsCount() == 0 ? NamedReign.getDefaultInstance() : outline.getReigns(0);
  }
}
