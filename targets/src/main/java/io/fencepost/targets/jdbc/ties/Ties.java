package io.fencepost.targets.jdbc.ties;

import com.google.common.base.CharMatcher;
import io.fencepost.targets.jdbc.ties.KeyCatalogue.Key;
import io.fencepost.targets.jdbc.ties.KeyCatalogue.Name;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * The constraints by which one entity's update may depend on another row.
 *
 * @param between those that tie entities together
 * @param outside foreign keys to or from a table that deliveries do not write
 * @param doubts each says why the order of entities may matter although no key shows it
 * @param deferrable the keys that every transaction defers, as {@code SET CONSTRAINTS} names them.
 *     There are none where code runs, since its handlers must hear of a key at once
 * @param tyingColumns those by which alone a part can meet the keys. Empty if they cannot be told
 * @param isDeclaredTied whether the operator has named events or fields that tie
 * @param outlines those of all the tables that a delivery may write
 */
public record Ties(
    List<Key> between,
    List<Key> outside,
    List<String> doubts,
    List<String> deferrable,
    Optional<Set<String>> tyingColumns,
    boolean isDeclaredTied,
    Map<Name, String> outlines) {
  static final Ties UNKNOWN =
      new Ties(
          List.of(),
          List.of(),
          List.of("the catalogue cannot be read"),
          List.of(),
          Optional.empty(),
          false,
          Map.of());

  public boolean needOrder() {
    return !between.isEmpty() || !doubts.isEmpty() || isDeclaredTied;
  }

  /** Declared code may come to write other tables, which ties nothing. */
  public boolean tieTheSameAs(Ties other) {
    return with(doubts, other.outlines).equals(other);
  }

  /** Empty unless it needs order. */
  String why() {
    List<String> reasons = new ArrayList<>(doubts);
    if (!between.isEmpty()) {
      reasons.add(0, "entities are tied together by " + listed(between));
    }
    if (reasons.isEmpty() && isDeclaredTied) {
      reasons.add("its options name tied_events or tying_fields");
    }
    // The department's names reach terminals.
    return CharMatcher.javaIsoControl().replaceFrom(String.join(", and ", reasons), '?');
  }

  Ties withoutDoubts() {
    return with(List.of(), outlines);
  }

  Ties with(List<String> otherDoubts, Map<Name, String> otherOutlines) {
    return new Ties(
        between, outside, otherDoubts, deferrable, tyingColumns, isDeclaredTied, otherOutlines);
  }

  static String listed(List<Key> keys) {
    return String.join(", ", keys.stream().map(Ties::described).toList());
  }

  static String described(Key key) {
    if (key.parent() == null && key.cascades()) {
      return "the index %s of %s, which may cascade to a table that cannot be seen without GRANT REFERENCES ON *.*"
          .formatted(key.name(), key.table().name());
    }
    return "the %s key %s of %s%s"
        .formatted(
            key.parent() == null ? "unique" : "foreign",
            key.name(),
            key.table().name(),
            key.columns().isEmpty() ? "" : " (" + String.join(", ", key.columns()) + ")");
  }
}
