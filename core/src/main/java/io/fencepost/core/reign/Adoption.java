package io.fencepost.core.reign;

import io.fencepost.core.base.Json;
import io.fencepost.core.state.GivenUp;
import io.fencepost.core.state.RecordDraft;
import io.fencepost.core.state.Restored;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.Limits;
import io.fencepost.protocol.StoredRecord;

/**
 * What came of looking for one entity's row in a database that is importing.
 *
 * @param why for {@code UNFIT} and {@code UNAVAILABLE}: a sentence that never quotes the value
 */
record Adoption(Kind kind, String why) {
  enum Kind {
    ADOPTED,
    /** The record has a part for that database, even if a deleted one. No row is newer. */
    HAD_PART,
    NO_ROW,
    /** The row cannot become a part until someone has repaired it. */
    UNFIT,
    /** Nothing is known, and a later try may do better. */
    UNAVAILABLE
  }

  static final Adoption ADOPTED = new Adoption(Kind.ADOPTED, "");
  static final Adoption HAD_PART = new Adoption(Kind.HAD_PART, "");
  static final Adoption NO_ROW = new Adoption(Kind.NO_ROW, "");

  static final Adoption UNREADABLE =
      unfit(
          "It has a token, but the database has no read and keys statements to give its part. Add them with `fencepost database set`.");

  static final Adoption UNDATED =
      unfit(
          "Its part was given up, and the fence cannot tell whether a later one has reached the row. Look at the row, and run `fencepost import` with --keep-part or --keep-row for it.");

  static Adoption unavailable(String why) {
    return new Adoption(Kind.UNAVAILABLE, why);
  }

  boolean leavesPartUnknown() {
    return kind == Kind.UNFIT || kind == Kind.UNAVAILABLE;
  }

  static boolean hasPart(StoredRecord record, int database) {
    return new RecordDraft(record).hasPart(database);
  }

  /** Whether the row has had an update that the cluster's backup lacked. */
  static boolean isAhead(HeldRow row, long partToken, Database database) {
    return row.getToken() > partToken && Restored.mayBeAhead(database, partToken);
  }

  /**
   * Whether only the row's token is ahead. The part was given up, and the updates that have raised
   * the token since brought no value.
   */
  static boolean hasOlderData(HeldRow row, StoredRecord record, Database database) {
    RecordDraft parts = new RecordDraft(record);
    return row.hasDataToken()
        && row.getDataToken() < parts.valueToken(database.getId())
        && row.getToken() < Limits.ROW_TOKEN_LIMIT
        && isAhead(row, parts.token(database.getId()), database);
  }

  /**
   * Whether the row may be so, and its fence could not tell. An earlier version may have moved the
   * token without a data token, and a fence of own statements may have no place for one.
   */
  static boolean mayHaveOlderData(
      HeldRow row, StoredRecord record, Database database, GivenUp givenUp) {
    RecordDraft parts = new RecordDraft(record);
    boolean hasNoNote =
        database.getJdbc().hasStatements() && row.getSince() == HeldRow.Since.UNRECORDED;
    return row.hasValue()
        && row.getToken() < Limits.ROW_TOKEN_LIMIT
        && isAhead(row, parts.token(database.getId()), database)
        && givenUp
            .find(row.getEntity(), parts.valueToken(database.getId()))
            .filter(it -> hasNoNote || !it.getDatesData())
            .isPresent();
  }

  /** A database that gives no values back has had a part only if its fence has a token. */
  static boolean isNoRow(HeldRow row) {
    return row.getValue().isEmpty() && row.getToken() == 0;
  }

  /** What laying that row into the record would come to. It parses the value, so use a worker. */
  static Adoption of(HeldRow row, StoredRecord record, Database described) {
    int database = described.getId();
    int bytes = row.getValue().size();
    RecordDraft parts = new RecordDraft(record);
    boolean hasHadEvents = parts.token(database) > 0;
    boolean addsNothing =
        hasPart(record, database) || (hasHadEvents && bytes == 0 && row.getUnfit().isEmpty());
    if (addsNothing && !isAhead(row, parts.token(database), described)) {
      return HAD_PART;
    } else if (!row.hasValue()) {
      return UNREADABLE;
    } else if (!row.getUnfit().isEmpty()) {
      return unfit(row.getUnfit());
    } else if (row.getWrittenElsewhere() && isAhead(row, parts.token(database), described)) {
      return unfit(
          "Its last update went to another table or other columns. Give the database the mapping that it last had, with `fencepost database set`.");
    } else if (row.getToken() < 0 || row.getToken() >= Limits.ROW_TOKEN_LIMIT) {
      return unfit("Its fence token is not from 0 to 2^52.");
    } else if (bytes > Limits.MAX_PART_BYTES) {
      return unfit("Its value is over 1 MiB.");
    } else if (parts.bytes() - parts.value(database).size() + bytes > Limits.MAX_RECORD_BYTES) {
      return unfit("With its value, the record would be over 8 MiB.");
    } else if (bytes > 0 && !Json.isValid(row.getValue())) {
      return unfit("Its value is not JSON in UTF-8.");
    } else if (bytes > 0 && Json.orDeletion(row.getValue()).isEmpty()) {
      return unfit("Its value is null, which would delete the row.");
    }
    return ADOPTED;
  }

  static Adoption unfit(String why) {
    return new Adoption(Kind.UNFIT, why);
  }
}
