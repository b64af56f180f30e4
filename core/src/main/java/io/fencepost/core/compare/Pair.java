package io.fencepost.core.compare;

import com.google.common.base.Ascii;
import com.google.protobuf.ByteString;
import io.fencepost.core.compare.Expectations.Latest;
import io.fencepost.protocol.Answer;
import io.fencepost.protocol.ComparedEntity;
import io.fencepost.protocol.ComparedEntity.Standing;
import io.fencepost.protocol.GiveUp;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.ParkedChain;
import io.fencepost.protocol.ParkedChain.Reason;
import io.fencepost.protocol.Resumption;
import io.fencepost.protocol.SeenRow;
import io.fencepost.protocol.SeenRows;
import java.util.List;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.BinaryOperator;
import java.util.function.LongPredicate;

/** One entity's part and its row, and how they stand. One step of a call at a time works on it. */
public final class Pair {
  static final String NO_PART =
      "No update has ever written or deleted its part, so its row is not deleted. Reconcile it with `--keep row`, or delete it with `--value null`.";

  private static final int MAX_MESSAGE_CHARS = 500;

  final Expected expected;
  final HeldRow row;
  private final BiPredicate<ByteString, ByteString> matches;
  private final BinaryOperator<ByteString> spelledAs;
  private final ComparedEntity.Builder result;
  private boolean isGivenUp;

  public Pair(Expected expected, HeldRow row, BiPredicate<ByteString, ByteString> matches) {
    this(expected, row, matches, (part, held) -> held);
  }

  /**
   * @param spelledAs see {@link io.fencepost.core.port.Databases#spelledAs}
   */
  public Pair(
      Expected expected,
      HeldRow row,
      BiPredicate<ByteString, ByteString> matches,
      BinaryOperator<ByteString> spelledAs) {
    this.spelledAs = spelledAs;
    this.expected = expected;
    this.row = row;
    this.matches = matches;
    result =
        ComparedEntity.newBuilder()
            .setEntity(expected.entity())
            .setToken(expected.token())
            .setDatabaseToken(row.getToken())
            .setResuming(resumption().isPresent())
            .setStanding(expected.standingOf(row, matches));
  }

  public String entity() {
    return expected.entity();
  }

  /** The database's token. */
  public long held() {
    return row.getToken();
  }

  public boolean hasValue() {
    return row.hasValue();
  }

  public SeenRow seen() {
    return SeenRows.of(row);
  }

  /** Of both sides' values. */
  public long bytes() {
    return (long) expected.value().size() + row.getValue().size();
  }

  /** For its next part above a token. A foreign token says nothing of what the database has had. */
  public NextUpdate.Search search(long above) {
    return new NextUpdate.Search(
        entity(), is(Standing.AHEAD) ? 0 : held(), held(), above, expected.token());
  }

  /** Whether its chain has gone on since it was read, so that a repair would rest on the past. */
  public boolean isOutdatedBy(NextUpdate next) {
    return next.confirmed() > Math.max(expected.confirmed(), held());
  }

  public boolean is(Standing standing) {
    return result.getStanding() == standing;
  }

  public void standAs(Standing standing) {
    result.setStanding(standing);
    result.setResuming(result.getResuming() && standing != Standing.AHEAD);
  }

  /** Whether the queue held an update of it when the part was read. */
  public boolean hasQueued() {
    return expected.confirmed() < expected.token();
  }

  /** Where only tokens are compared, the right one may have come without its data. */
  public boolean isSuspect() {
    return row.getToken() > expected.token()
        || (is(Standing.DIFFERENT) && !expected.lacksBase(row, matches))
        || (is(Standing.IN_STEP) && !row.hasValue());
  }

  /** It may be an update whose confirmation is on the way. */
  public boolean mayBeForeign() {
    return (is(Standing.LAGGING) || is(Standing.PARKED) || is(Standing.DIFFERENT))
        && expected.confirmed() < row.getToken()
        && row.getToken() < expected.token()
        && resumption().filter(note -> note.getFollows() == held()).isEmpty();
  }

  /** The second look at a suspect. */
  public void settle(Latest latest) {
    long held = row.getToken();
    result.setToken(latest.token());
    if (held > latest.token()) {
      return;
    }
    if (held < latest.valueToken()) {
      standAs(expected.whileQueued());
      return;
    }
    // If the part that was read is older than the row, only the digest can speak of its value.
    boolean differs =
        expected.valueToken() == latest.valueToken()
            ? row.hasValue() && !holds(expected.value())
            : row.getSince() == HeldRow.Since.CHANGED;
    standAs(differs ? Standing.DIFFERENT : Standing.IN_STEP);
    isGivenUp = latest.givenUp().isPresent();
    latest.givenUp().map(this::standingAfter).ifPresent(this::standAs);
    if (held < latest.token() && !is(Standing.DIFFERENT)) {
      standAs(expected.whileQueued());
    }
  }

  /** Whether it has a row, and its part is a value that an operator has kept from that. */
  boolean isSparedItsPart() {
    return isGivenUp && !row.getValue().isEmpty();
  }

  /**
   * Whether its row may be the only copy of what someone else has written. A database that keeps no
   * digests shows that only by a row that has had the part or has no token, and differs from it.
   */
  boolean mayHoldAnothersValues() {
    boolean mayBeChanged =
        row.getSince() == HeldRow.Since.SINCE_UNSPECIFIED
            ? row.getToken() == 0 || row.getToken() >= expected.valueToken()
            : row.getSince() != HeldRow.Since.UNCHANGED;
    return mayBeChanged && !row.getValue().isEmpty() && !holds(expected.value());
  }

  /** Whether writing its part would delete a row, although no update has ever deleted that. */
  boolean mayHaveRowWithoutPart() {
    return expected.hasNeverHadValue()
        && (row.hasValue() ? !row.getValue().isEmpty() : is(Standing.AHEAD));
  }

  ByteString rowSpelledAs(ByteString part) {
    return spelledAs.apply(part, row.getValue());
  }

  /** Whether its row is known to be what writing that part leaves. */
  boolean holds(ByteString part) {
    return row.hasValue() && matches.test(part, row.getValue());
  }

  /** Why it needs a decision, if it does. */
  public Reason reason() {
    return switch (result.getStanding()) {
      case AHEAD -> Reason.DATABASE_AHEAD;
      case UNADOPTED -> Reason.UNADOPTED_ROW;
      case DIFFERENT, UNCHECKED -> Reason.ROW_CHANGED;
      // Once a decision has made the part like an unadopted row, that lacks only its token.
      case BEHIND ->
          row.getToken() == 0 && !row.getValue().isEmpty() && hasQueued() && !expected.adopted()
              ? Reason.UNADOPTED_ROW
              : Reason.DATABASE_BEHIND;
      case PARKED ->
          expected
              .parked()
              .filter(chain -> chain.getToken() > row.getToken())
              .map(ParkedChain::getReason)
              .filter(it -> it == Reason.ROW_CHANGED || it == Reason.CONFLICT)
              .or(() -> resumption().map(Resumption::getReason))
              .filter(it -> it != Reason.REASON_UNSPECIFIED)
              .orElse(isParkedAs(Reason.REJECTED) ? Reason.REJECTED : Reason.REASON_UNSPECIFIED);
      default -> Reason.REASON_UNSPECIFIED;
    };
  }

  private boolean isParkedAs(Reason reason) {
    return expected
        .parked()
        .filter(it -> it.getToken() > held() && it.getReason() == reason)
        .isPresent();
  }

  /** The reason of a repair that has stopped halfway still counts, whatever has stopped it. */
  public boolean hasAnyOf(List<Reason> reasons) {
    return reasons.contains(reason())
        || (is(Standing.PARKED)
            && resumption().filter(it -> reasons.contains(it.getReason())).isPresent());
  }

  /** Takes the answer to a repair's write. */
  public void take(Answer answer) {
    switch (answer.getVerdict()) {
      case APPLIED -> standAs(Standing.RESTORED);
      // A later update, or another repair, came first.
      case STALE -> standAs(Standing.IN_STEP);
      case UNADOPTED -> standAs(Standing.UNADOPTED);
      case REJECTED, CONFLICT -> reject(answer.getMessage());
      case ROW_CHANGED -> noteOvertaken(answer.getMessage());
      default -> {}
    }
  }

  /** Its queued updates may now go on by that note. */
  public void noteResumed(Resumption note) {
    result.setStanding(Standing.RESTORED).setResuming(Expected.awaitsCourier(note));
  }

  /** The note of an earlier repair, if a queued update is yet to finish that. */
  Optional<Resumption> resumption() {
    return expected.resumptionAt(held());
  }

  private void reject(String why) {
    result.setStanding(Standing.REJECTED).setMessage(Ascii.truncate(why, MAX_MESSAGE_CHARS, "..."));
  }

  /** No repair is made. The reason quotes no data. */
  <T> Optional<T> leave(String why) {
    result.setStanding(Standing.LEFT).setMessage(why);
    return Optional.empty();
  }

  void noteOvertaken(String why) {
    result.setStanding(Standing.OVERTAKEN).setMessage(why);
  }

  public void notePrepared() {
    result.setPrepared(true);
  }

  public ComparedEntity result() {
    return result.setReason(reason()).build();
  }

  /** The same with both sides' values, as they were before any repair. */
  public ComparedEntity resultWithValues(LongPredicate predatesMapping) {
    ComparedEntity.Builder shown =
        result().toBuilder()
            .setPart(expected.value())
            .setSince(row.getSince())
            .setPredatesMapping(
                predatesMapping.test(Math.min(expected.valueToken(), row.getToken())))
            .addAllUnwrittenColumns(row.getUnwrittenColumnsList())
            .addAllChangedColumns(row.getChangedColumnsList());
    if (result.getResuming() && is(Standing.PARKED)) {
      expected.parked().ifPresent(shown::setStoppedBy);
    }
    if (row.hasValue()) {
      shown.setRow(row.getValue());
      Optional.of(rowSpelledAs(expected.value()))
          .filter(it -> !it.equals(row.getValue()))
          .ifPresent(shown::setRowAsSpelled);
    }
    if (row.hasWithheld()) {
      shown.setWithheld(row.getWithheld());
    }
    return (shown.getMessage().isEmpty() ? shown.setMessage(row.getUnfit()) : shown).build();
  }

  /** Giving an update up leaves the earlier value, which only the database's digest remembers. */
  private Standing standingAfter(GiveUp decision) {
    if (!is(Standing.DIFFERENT)) {
      return Standing.GIVEN_UP;
    }
    boolean hasLostRow = decision.getKeepsRow() && row.getValue().isEmpty();
    return switch (row.getSince()) {
      case UNCHANGED -> Standing.GIVEN_UP;
      case CHANGED -> Standing.DIFFERENT;
      default -> hasLostRow ? Standing.DIFFERENT : Standing.UNCHECKED;
    };
  }
}
