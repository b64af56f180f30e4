package io.fencepost.targets.jdbc.delivery;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import io.fencepost.protocol.Answer;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.JdbcOptions;
import io.fencepost.protocol.OwnStatements;
import io.fencepost.protocol.Witness;
import io.fencepost.protocol.Write;
import io.fencepost.targets.DatabaseSpec;
import io.fencepost.targets.FenceOwner;
import io.fencepost.targets.jdbc.KeySlots;
import io.fencepost.targets.jdbc.LockedTokens;
import io.fencepost.targets.jdbc.UnansweredWrites;
import io.fencepost.targets.jdbc.WriteStrategy;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one batch from running an update that may have taken effect already. The fence alone does
 * that, unless it has gone back without its data. So before it is believed about an update that may
 * be a repeat, it must show the tokens that it is known to have had, and agree with their {@link
 * TokenCopies}. See journal/undecided-updates.md.
 */
public final class RepeatGuard {
  private static final String UNDECIDED =
      "An earlier offer may have taken effect, and the fence has lost tokens since. It was not run again.";

  /** One transaction's findings, once its tokens are locked. */
  final class Look {
    private final Connection connection;
    private final LockedTokens tokens;
    private final TokenCopies copies;
    private final KeySlots.Sighting ofCopies;
    private final List<Write> writes;
    private @Nullable Boolean lacksWitness;
    private @Nullable Set<String> unlikeTheirCopies;

    private Look(Connection connection, LockedTokens tokens, KeySlots slots, List<Write> writes) {
      this.connection = connection;
      this.tokens = tokens;
      this.writes = writes;
      copies = new TokenCopies(connection, slots, strategy, database);
      ofCopies = copies.lookFor(DatabaseSpec.keepsTokenCopies(options) ? writes : List.of());
    }

    KeySlots.Sighting slotsOfCopies() {
      return ofCopies;
    }

    /** For a write that has passed the fence. */
    Optional<Answer> refusal(Write write, long heldToken) throws SQLException {
      if (!mayBeRepeat(write) || setsOnlyState(write) || !isDoubted(write)) {
        return Optional.empty();
      }
      Answer.Builder answer = Answer.newBuilder().setVerdict(Answer.Verdict.UNDECIDED);
      return Optional.of(answer.setToken(heldToken).setMessage(UNDECIDED).build());
    }

    /** Whether a mapped row shows that it has had the write, whose triggers must not fire again. */
    boolean hasArrived(Write write) throws SQLException {
      if (!mayBeRepeat(write)
          || !options.hasColumns()
          || write.getValue().isEmpty()
          || !isDoubted(write)) {
        return false;
      }
      List<HeldRow> rows =
          strategy.read(connection, List.of(write.getEntity()), /* withValues= */ true);
      return rows.get(0).getToken() == write.getPrevious()
          && strategy.matches(write.getValue(), rows.get(0).getValue());
    }

    /**
     * The digits that copy these writes' tokens. A repeat leaves a copy that differs as it is,
     * since that may be the only sign that its entity's next update has run too.
     */
    Map<Long, Integer> copiesOf(List<Write> passed) throws SQLException {
      List<Write> due = new ArrayList<>();
      for (Write write : DatabaseSpec.keepsTokenCopies(options) ? passed : List.<Write>of()) {
        if (!mayBeRepeat(write) || !isUnlikeItsCopy(write)) {
          due.add(write);
        }
      }
      if (!due.isEmpty()) {
        ofCopies.lookFurther();
      }
      return copies.leftBy(due);
    }

    private boolean isUnlikeItsCopy(Write write) throws SQLException {
      if (unlikeTheirCopies == null) {
        List<String> repeats =
            writes.stream()
                .filter(RepeatGuard.this::mayBeRepeat)
                .map(Write::getEntity)
                .distinct()
                .toList();
        unlikeTheirCopies =
            DatabaseSpec.keepsTokenCopies(options) ? copies.differing(repeats, tokens) : Set.of();
      }
      return unlikeTheirCopies.contains(write.getEntity());
    }

    private boolean isDoubted(Write write) throws SQLException {
      return write.getFenceWentBack()
          || tokens.ofLastNote(write.getEntity()) >= write.getToken()
          || lacksWitness()
          || isUnlikeItsCopy(write);
    }

    private boolean lacksWitness() throws SQLException {
      if (lacksWitness == null) {
        List<String> entities = Lists.transform(witnesses, Witness::getEntity);
        List<HeldRow> rows =
            entities.isEmpty()
                ? List.of()
                : strategy.read(connection, entities, /* withValues= */ false);
        lacksWitness =
            Streams.zip(
                    rows.stream(), witnesses.stream(), (row, it) -> row.getToken() < it.getToken())
                .anyMatch(Boolean::booleanValue);
      }
      return lacksWitness;
    }
  }

  private final WriteStrategy strategy;
  private final Database database;
  private final JdbcOptions options;
  private final UnansweredWrites unanswered;
  private final Predecessors predecessors;
  private List<Witness> witnesses = List.of();

  public RepeatGuard(WriteStrategy strategy, Database database, UnansweredWrites unanswered) {
    this.strategy = strategy;
    this.database = database;
    options = database.getJdbc();
    this.unanswered = unanswered;
    predecessors = new Predecessors(strategy);
  }

  /** Before each connection's first statement, so that no snapshot is older than a witness. */
  public void prepareFor(List<Write> batch, FenceOwner owner) throws SQLException {
    predecessors.prepareFor(batch);
    Optional<Write> repeat =
        batch.stream()
            .filter(it -> mayBeRepeat(it) && (options.hasColumns() || !setsOnlyState(it)))
            .findFirst();
    if (repeat.isPresent()) {
      witnesses =
          owner
              .witnesses(repeat.get().getAfterRewind())
              .orElseThrow(
                  () -> new SQLException("No shard has said which tokens the fence must have."));
    }
  }

  UnansweredWrites unanswered() {
    return unanswered;
  }

  Predecessors predecessors() {
    return predecessors;
  }

  Look look(Connection connection, LockedTokens tokens, KeySlots slots, List<Write> writes) {
    return new Look(connection, tokens, slots, writes);
  }

  private boolean mayBeRepeat(Write write) {
    return (write.getMayBeRepeat() || unanswered.contains(write)) && !write.getMayRunAgain();
  }

  /** No row shows an event, nor how often a department's own statement has run. */
  private boolean setsOnlyState(Write write) {
    if (write.getEventsCount() > 0) {
      return false;
    }
    if (write.getKind() != Write.Kind.UPDATE || !options.hasStatements()) {
      return true;
    }
    OwnStatements own = options.getStatements();
    boolean runsDelete = write.getValue().isEmpty() && !own.getDelete().isBlank();
    return !runsDelete && (write.getDecision() || own.getWrite().equals(own.getRestore()));
  }
}
