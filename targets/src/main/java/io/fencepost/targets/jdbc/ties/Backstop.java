package io.fencepost.targets.jdbc.ties;

import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;

import io.fencepost.targets.jdbc.Names;
import io.fencepost.targets.jdbc.session.Step;
import io.fencepost.targets.jdbc.ties.KeyCatalogue.Name;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Holds what a transaction has written against what the {@link KeySearch} saw. A difference means
 * that the search is out of date, or has missed something. Agreement proves nothing. A database's
 * threads share it. See journal/order-unless-shown.md.
 */
public final class Backstop {
  /** Those of Fencepost's own tables beside the fence. */
  private static final List<String> OWN_ENDINGS =
      List.of("_owner", "_applied", "_given_up", "_deleted");

  /** The outline of a table that the search does not reach, and so would not look at anew. */
  private static final String ANY_OUTLINE = "";

  /** The transaction is to be rolled back, and run again after a new search. */
  static final class Unforeseen extends SQLException {
    private static final long serialVersionUID = 1;

    private final transient Map<Name, String> expected;

    Unforeseen(Map<Name, String> expected) {
      super("A transaction wrote tables that were not known as they are.");
      this.expected = expected;
    }
  }

  private final KeyCatalogue catalogue;
  private final Set<String> ownTables;

  /**
   * The tables that were written although no search leads to them, or sees them as they were
   * written.
   */
  private final Set<Name> strays = new HashSet<>();

  private Map<Name, String> lastOutlines = Map.of();

  Backstop(KeyCatalogue catalogue, String fence) {
    this.catalogue = catalogue;
    ownTables =
        OWN_ENDINGS.stream()
            .map(ending -> Names.beside(fence, ending))
            .map(name -> name.substring(name.indexOf('.') + 1))
            .collect(toSet());
  }

  /** It follows a transaction's last write. Ties that are in doubt can get no stricter. */
  public Optional<Step> check(Ties ties) {
    if (!ties.doubts().isEmpty()) {
      return Optional.empty();
    }
    return catalogue.askWritten(
        written -> {
          if (written.entrySet().stream()
              .anyMatch(it -> isStray(it.getKey(), ties) || isAltered(it, ties))) {
            throw new Unforeseen(
                written.keySet().stream()
                    .filter(table -> !outlineOf(table, ties).equals(written.get(table)))
                    .collect(toMap(table -> table, table -> outlineOf(table, ties))));
          }
        });
  }

  /**
   * The tables that the failure shows to have been written, if those ties did not foresee that.
   * Each has the outline that they expected.
   */
  public Map<Name, String> unforeseenBy(Ties ties, SQLException failure) {
    if (failure instanceof Unforeseen unforeseen) {
      return unforeseen.expected;
    }
    return catalogue.tableOfDuplicate(failure).stream()
        .filter(table -> ties.doubts().isEmpty() && isStray(table, ties))
        .collect(toMap(table -> table, table -> ANY_OUTLINE));
  }

  /**
   * Adds a doubt for each table that has been written and was not found, or was found just as
   * expected, so that the transaction must have altered it itself. Those are remembered until a
   * table that was found is altered, which may have closed the way to them.
   *
   * @param unforeseen as {@link #unforeseenBy} gave it before this search
   */
  synchronized Ties complete(Ties found, Map<Name, String> unforeseen) {
    if (!found.outlines().equals(lastOutlines)) {
      lastOutlines = found.outlines();
      strays.clear();
    }
    unforeseen.keySet().stream()
        .filter(table -> !ownTables.contains(table.name()))
        .filter(
            table -> isStray(table, found) || outlineOf(table, found).equals(unforeseen.get(table)))
        .forEach(strays::add);
    Map<Name, String> outlines = new HashMap<>(found.outlines());
    strays.forEach(table -> outlines.put(table, ANY_OUTLINE));
    Stream<String> doubts =
        strays.stream()
            .map(
                it ->
                    "an update wrote %s in a way that the catalogue does not show"
                        .formatted(it.name()))
            .sorted();
    return found.with(Stream.concat(found.doubts().stream(), doubts).toList(), outlines);
  }

  /** Without their schemas. */
  Set<String> namesOfWritten(Ties ties) {
    return Stream.concat(ownTables.stream(), ties.outlines().keySet().stream().map(Name::name))
        .collect(toSet());
  }

  private boolean isStray(Name table, Ties ties) {
    return !ties.outlines().containsKey(table) && !ownTables.contains(table.name());
  }

  private static String outlineOf(Name table, Ties ties) {
    return ties.outlines().getOrDefault(table, ANY_OUTLINE);
  }

  private static boolean isAltered(Map.Entry<Name, String> written, Ties ties) {
    String known = outlineOf(written.getKey(), ties);
    return !known.equals(ANY_OUTLINE) && !known.equals(written.getValue());
  }
}
