package io.fencepost.targets.jdbc.ties;

import static java.util.stream.Collectors.groupingBy;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.ImmutableMultimap;
import com.google.common.collect.Multimap;
import com.google.protobuf.ByteString;
import io.fencepost.protocol.Write;
import io.fencepost.targets.jdbc.FenceTable.Detail;
import io.fencepost.targets.jdbc.FenceTable.Entry;
import io.fencepost.targets.jdbc.WriteStrategy;
import io.fencepost.targets.jdbc.WrittenParts;
import io.fencepost.targets.jdbc.session.Transactions;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Tells which entities may have a tied update, before any row is locked. It compares their parts
 * with the digests beside their tokens. That cannot go stale: if all of an entity's parts have the
 * tying fields of the one that was last applied, none changes them, whoever applies it. And an
 * update does not replace what someone else has put into the row. See journal/tied-beside-lanes.md.
 */
public final class Foresight {
  /** Reads what a way of writing has noted in the fence. */
  public interface Notes {
    /** Tells whether a part keeps the tying fields. Empty unless the note is of an existing row. */
    Optional<Predicate<ByteString>> keeping(String entity, Entry noted);
  }

  /**
   * @param apart the entities that may have a tied update, and those whose rows such an update
   *     refers to. On MariaDB it would wait for a lane that held one of those
   * @param referrers those of the others that have several writes, by whom they refer to.
   *     PostgreSQL checks a row's foreign keys again with its second write in a transaction. So a
   *     lane could hold one parent that the pass must change, and wait for another that it has
   * @param unknownWrites how many the fence says nothing about. Their entities are among those
   */
  public record Sight(Set<String> apart, Multimap<String, String> referrers, int unknownWrites) {
    public Sight(Set<String> apart, int unknownWrites) {
      this(apart, ImmutableMultimap.of(), unknownWrites);
    }

    public static Sight blindTo(List<Write> writes) {
      return new Sight(Set.copyOf(writes.stream().map(Write::getEntity).toList()), writes.size());
    }
  }

  private final WriteStrategy strategy;
  private final TyingFields tying;
  private final Function<Write, List<String>> referredToBy;

  /**
   * @param referredToBy gives the entities that a part may name through a foreign key
   */
  public Foresight(
      WriteStrategy strategy, TyingFields tying, Function<Write, List<String>> referredToBy) {
    this.strategy = strategy;
    this.tying = tying;
    this.referredToBy = referredToBy;
  }

  /**
   * @param writes each entity's in order, and none that {@link TyingFields#tiesWhateverTheRow}
   */
  public Sight of(List<Write> writes, Connection connection) {
    if (tying.fields().isEmpty() && !tying.anyRowTies()) {
      return new Sight(Set.of(), 0);
    }
    Notes notes = strategy.notesOn(tying).orElse(null);
    if (notes == null) {
      return Sight.blindTo(writes);
    }
    Map<String, List<Write>> chains = writes.stream().collect(groupingBy(Write::getEntity));
    List<String> entities = chains.keySet().stream().sorted().toList();
    Map<String, Entry> entries;
    try {
      entries =
          strategy.fence().queueEntries(connection, entities, Detail.APPLIED, /* locking= */ false);
      Transactions.of(connection).sendAndRollBack();
    } catch (SQLException unreadable) {
      return Sight.blindTo(writes); // The delivery meets the same trouble, and knows what to do.
    }
    Set<String> apart = new HashSet<>();
    Multimap<String, String> referrers = HashMultimap.create();
    int unknown = 0;
    for (List<Write> chain : chains.values()) {
      String entity = chain.get(0).getEntity();
      Entry noted = entries.get(entity);
      Optional<Predicate<ByteString>> keeping =
          noted != null ? notes.keeping(entity, noted) : keepingAsImported(chain.get(0));
      unknown += keeping.isEmpty() ? chain.size() : 0;
      for (Write write : chain) {
        if (keeping.isEmpty() || !isUntied(write, keeping.get())) {
          apart.add(entity);
          apart.addAll(referredToBy.apply(write));
        }
      }
      if (chain.size() > 1 && !apart.contains(entity)) {
        referredToBy.apply(chain.get(0)).forEach(parent -> referrers.put(parent, entity));
      }
    }
    return new Sight(apart, referrers, unknown);
  }

  private Optional<Predicate<ByteString>> keepingAsImported(Write first) {
    return WrittenParts.importedPartOf(first)
        .filter(imported -> !strategy.mayLackImportedRows())
        .map(imported -> part -> tying.areAlike(imported, part));
  }

  /**
   * A row that agrees with the part that a write names, or with a decision, need not be as noted.
   */
  private static boolean isUntied(Write write, Predicate<ByteString> keepsFields) {
    return !(write.getDecision() || write.getRepair() || write.hasSeen() || write.getFirst())
        && (!write.hasReplaces() || keepsFields.test(write.getReplaces()))
        && (write.getKind() == Write.Kind.TOKEN_ONLY || keepsFields.test(write.getValue()));
  }
}
