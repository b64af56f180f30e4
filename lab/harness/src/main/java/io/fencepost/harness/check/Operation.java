package io.fencepost.harness.check;

import io.fencepost.harness.workload.Draws.Conduct;
import io.fencepost.harness.workload.Stay;
import io.fencepost.harness.workload.TrafficStream.Op;
import io.fencepost.protocol.Code;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import java.util.function.LongUnaryOperator;

/**
 * One row of a history: a read, a patch, or one run of an update's function. Times are those of
 * {@link HistoryClock}, and 0 for what has not happened.
 *
 * <p>Each step writes the field that announces it last, so a row makes sense at whatever point its
 * process is killed.
 */
public final class Operation {
  static final int BYTES = 96;

  private static final int ID = 0;
  private static final int DUE = 8;
  private static final int BEGAN = 16;
  private static final int SHOWN = 24;
  private static final int SENT = 32;
  private static final int ENDED = 40;
  private static final int VERSION = 48;
  private static final int DIGEST = 56;
  private static final int TOKEN = 64;
  private static final int ENTITY = 72;
  private static final int CLIENT = 76;
  private static final int RUN = 80;
  private static final int OP = 84;
  private static final int CONDUCT = 85;
  private static final int OUTCOME = 86;
  private static final int CODE = 87;
  private static final int BED = 88;
  private static final int MOTHER = 92;

  /** Shares the conduct's byte. */
  private static final int PREVIEW_BIT = 0x40;

  private static final int[] TIMES = {DUE, BEGAN, SHOWN, SENT, ENDED};
  private static final Op[] OPS = Op.values();
  private static final Conduct[] CONDUCTS = Conduct.values();
  private static final Outcome[] OUTCOMES = Outcome.values();

  /** What the caller was told. */
  public enum Outcome {
    /** Also what a row says until its outcome is recorded. */
    UNKNOWN,
    /** A write was saved, a read answered, or an update ended as its function wished. */
    SUCCEEDED,
    REFUSED,
    /** The client called the function again, so this run must never be saved. */
    DISCARDED,
    ABANDONED
  }

  /** What a caller set out to do. All runs of an update have the same. */
  public record Call(long id, Op op, Conduct conduct, int entity, int client, long dueMicros) {}

  private final ByteBuffer chunk;
  private final int offset;

  Operation(ByteBuffer chunk, int offset) {
    this.chunk = chunk;
    this.offset = offset;
  }

  void recordBegun(Call call, int run, long atMicros) {
    chunk.putLong(offset + ID, call.id());
    chunk.putLong(offset + DUE, call.dueMicros());
    chunk.putInt(offset + ENTITY, call.entity());
    chunk.putInt(offset + CLIENT, call.client());
    chunk.putInt(offset + RUN, run);
    chunk.put(offset + OP, (byte) call.op().ordinal());
    chunk.put(offset + CONDUCT, (byte) call.conduct().ordinal());
    announce(BEGAN, atMicros);
  }

  /** A grant or a read gave the caller this record; see {@link RecordDigest}. */
  public void recordShown(long version, long digest, long atMicros) {
    chunk.putLong(offset + VERSION, version);
    chunk.putLong(offset + DIGEST, digest);
    announce(SHOWN, atMicros);
  }

  /**
   * The version that an update which wrote nothing told its caller of. It must be the one shown.
   */
  public void recordTold(long version) {
    chunk.putLong(offset + VERSION, version);
  }

  /** Comes before {@link #recordShown}, if what was shown is a preview. */
  public void recordPreview() {
    chunk.put(offset + CONDUCT, (byte) (chunk.get(offset + CONDUCT) | PREVIEW_BIT));
  }

  public boolean sawPreview() {
    return (chunk.get(offset + CONDUCT) & PREVIEW_BIT) != 0;
  }

  public void recordToken(long token) {
    chunk.putLong(offset + TOKEN, token);
  }

  /** Must come before {@link #recordSent}. A row that has none holds zeros. */
  public void recordStay(Stay stay) {
    chunk.putInt(offset + BED, stay.bed() - Stay.NONE);
    chunk.putInt(offset + MOTHER, stay.mother() - Stay.NONE);
  }

  public Stay stay() {
    return new Stay(
        chunk.getInt(offset + BED) + Stay.NONE, chunk.getInt(offset + MOTHER) + Stay.NONE);
  }

  /** Must come before the write is handed to the client. */
  public void recordSent(long atMicros) {
    announce(SENT, atMicros);
  }

  public void recordEnded(Outcome outcome, Code code, long atMicros) {
    chunk.put(offset + CODE, (byte) code.getNumber());
    chunk.putLong(offset + ENDED, atMicros);
    VarHandle.storeStoreFence();
    chunk.put(offset + OUTCOME, (byte) outcome.ordinal());
  }

  public long id() {
    return chunk.getLong(offset + ID);
  }

  public int run() {
    return chunk.getInt(offset + RUN);
  }

  public Op op() {
    return OPS[chunk.get(offset + OP)];
  }

  public Conduct conduct() {
    return CONDUCTS[chunk.get(offset + CONDUCT) & ~PREVIEW_BIT];
  }

  public int entity() {
    return chunk.getInt(offset + ENTITY);
  }

  public int client() {
    return chunk.getInt(offset + CLIENT);
  }

  public long dueMicros() {
    return chunk.getLong(offset + DUE);
  }

  public long beganMicros() {
    return chunk.getLong(offset + BEGAN);
  }

  public long shownMicros() {
    return chunk.getLong(offset + SHOWN);
  }

  public long sentMicros() {
    return chunk.getLong(offset + SENT);
  }

  public long endedMicros() {
    return chunk.getLong(offset + ENDED);
  }

  public long versionShown() {
    return chunk.getLong(offset + VERSION);
  }

  /** 0 unless the caller learned it, from an acknowledgement or from a grant of its own. */
  public long token() {
    return chunk.getLong(offset + TOKEN);
  }

  public Outcome outcome() {
    return OUTCOMES[chunk.get(offset + OUTCOME)];
  }

  /** Why it failed. */
  public Code code() {
    return Code.forNumber(chunk.get(offset + CODE));
  }

  public boolean isSavedWrite() {
    return outcome() == Outcome.SUCCEEDED && sentMicros() != 0;
  }

  /** Whether it was a read, or an update whose function changed nothing or threw, and answered. */
  boolean isAnsweredRead() {
    return outcome() == Outcome.SUCCEEDED && sentMicros() == 0;
  }

  void translateTimes(LongUnaryOperator translation) {
    for (int field : TIMES) {
      long micros = chunk.getLong(offset + field);
      chunk.putLong(offset + field, micros == 0 ? 0 : translation.applyAsLong(micros));
    }
  }

  long digestShown() {
    return chunk.getLong(offset + DIGEST);
  }

  boolean exists() {
    return beganMicros() != 0;
  }

  @Override
  public String toString() {
    StringBuilder text = new StringBuilder();
    text.append("%s %d run %d by client %d".formatted(word(op()), id(), run(), client()));
    text.append(conduct() == Conduct.NORMAL ? "" : " (" + word(conduct()) + ")");
    text.append(": began ").append(time(beganMicros()));
    if (shownMicros() != 0) {
      text.append(
          (sawPreview() ? ", previewed version " : ", was shown version ")
              + versionShown()
              + " at "
              + time(shownMicros()));
    }
    text.append(sentMicros() == 0 ? "" : ", sent " + time(sentMicros()));
    text.append(op() == Op.UPDATE && isAnsweredRead() ? ", wrote nothing" : "");
    text.append(token() == 0 ? "" : ", token " + token());
    text.append(", ").append(word(outcome()));
    text.append(code() == Code.CODE_UNSPECIFIED ? "" : " (" + code() + ")");
    return text.append(endedMicros() == 0 ? "" : " at " + time(endedMicros())).toString();
  }

  /** The time of day in UTC, for finding the moment in a node's log. */
  static String time(long micros) {
    String instant = Instant.EPOCH.plus(micros, ChronoUnit.MICROS).toString();
    return instant.substring(instant.indexOf('T') + 1);
  }

  private static String word(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT);
  }

  private void announce(int field, long atMicros) {
    VarHandle.storeStoreFence();
    chunk.putLong(offset + field, atMicros);
  }
}
