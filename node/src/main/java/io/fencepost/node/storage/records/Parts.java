package io.fencepost.node.storage.records;

import static com.google.protobuf.WireFormat.WIRETYPE_LENGTH_DELIMITED;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import io.fencepost.core.state.RecordDraft;
import io.fencepost.node.storage.memory.Buffer;
import io.fencepost.protocol.StoredPart;
import io.fencepost.protocol.StoredRecord;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;

/**
 * All that the files know of a value: that it may be a {@link StoredRecord}, whose parts are
 * replaced by later ones for the same database. Any other value has no parts, and is kept as it is.
 *
 * <p>It does to bytes what {@link RecordDraft} does to messages, since building those was most of
 * what records cost. Each thread has one, which describes the last value that it was given.
 */
final class Parts {
  private static final int VERSION = StoredRecord.VERSION_FIELD_NUMBER << 3;
  private static final int PART = StoredRecord.PARTS_FIELD_NUMBER << 3 | WIRETYPE_LENGTH_DELIMITED;
  private static final int DATABASE = StoredPart.DATABASE_FIELD_NUMBER << 3;
  private static final int TOKEN = StoredPart.TOKEN_FIELD_NUMBER << 3;
  private static final int VALUE = StoredPart.VALUE_FIELD_NUMBER << 3 | WIRETYPE_LENGTH_DELIMITED;
  private static final int UNFENCED = StoredPart.FROM_UNFENCED_ROW_FIELD_NUMBER << 3;
  private static final byte[] UNFENCED_IS_TRUE = {UNFENCED, 1};

  /** Beside a value of this size, much smaller ones are not worth counting. */
  private static final int HEAVY_BYTES = 4096;

  private static final ThreadLocal<Parts> OF_THREAD = ThreadLocal.withInitial(Parts::new);

  /** Where a part's fields lie, and among them its value's. */
  private static final class Span {
    int database;
    int from;
    int valueFrom;
    int valueUntil;
    int until;
    boolean hasToken;
    boolean isMarkedUnfenced;
    boolean inheritsUnfenced;

    int valueBytes() {
      return valueUntil - valueFrom; // An empty one is not written.
    }

    boolean isFromUnfencedRow() {
      return isMarkedUnfenced || inheritsUnfenced || (!hasToken && valueBytes() > 0);
    }
  }

  private final List<Span> spans = new ArrayList<>();
  private final Buffer joined = new Buffer();
  private final Buffer merged = new Buffer();
  private byte[] bytes = {};
  private int from;
  private int until;
  private int count;
  private long version;

  private Parts() {}

  /** The result holds until this thread's next call. */
  static Parts of(byte[] bytes, int offset, int length) {
    Parts parts = OF_THREAD.get();
    parts.bytes = bytes;
    parts.from = offset;
    parts.until = offset + length;
    parts.read();
    return parts;
  }

  static Parts of(byte[] value) {
    return of(value, 0, value.length);
  }

  static Parts of(Buffer value) {
    return of(value.bytes, 0, value.length);
  }

  /** One change that has the effect of both. */
  static byte[] merge(byte[] earlier, byte[] later) {
    Parts own = OF_THREAD.get();
    return of(own.joined.clear().append(earlier).append(later))
        .withoutReplacedParts(own.merged)
        .take();
  }

  /** Databases share bits when their ids pass 32. {@link SharedBits} knows which. */
  static int bit(int database) {
    return 1 << database % Integer.SIZE;
  }

  /** The bit of each part that has a value. */
  int held() {
    return bitsOfValuesOver(0);
  }

  /**
   * The same for those that make up the record's size, which the index takes to be of one size.
   * Otherwise a large value would seem to go when the small ones beside it are replaced.
   */
  int heavy() {
    int largest = 0;
    for (int i = 0; i < count; i++) {
      largest = Math.max(largest, spans.get(i).valueBytes());
    }
    return bitsOfValuesOver(largest < HEAVY_BYTES ? 0 : largest / 4);
  }

  /** Tells it of each part that has a value. */
  Parts notedIn(SharedBits bits) {
    for (int i = 0; i < count; i++) {
      if (spans.get(i).valueBytes() > 0) {
        bits.note(spans.get(i).database);
      }
    }
    return this;
  }

  /** A part with a negative id never has a value, and stands only for its token. */
  boolean deletesAny() {
    for (int i = 0; i < count; i++) {
      if (spans.get(i).valueBytes() == 0 && spans.get(i).database >= 0) {
        return true;
      }
    }
    return false;
  }

  Set<Integer> databases() {
    Set<Integer> found = new HashSet<>();
    spans.subList(0, count).forEach(span -> found.add(span.database));
    return found;
  }

  /** Fills the buffer as {@link RecordDraft#withoutReplacedParts} would. Call nothing after it. */
  Buffer withoutReplacedParts(Buffer into) {
    int kept = 0;
    for (int i = 0; i < count; i++) {
      Span later = spans.get(i);
      int at = 0;
      while (at < kept && spans.get(at).database != later.database) {
        at++;
      }
      later.inheritsUnfenced = at < kept && spans.get(at).isFromUnfencedRow();
      spans.set(i, spans.set(at, later));
      kept = Math.max(kept, at + 1);
    }
    return kept == count ? unchanged(into) : write(kept, database -> false, into);
  }

  /**
   * Fills the buffer with this value, less the values of those databases. Their parts stay, because
   * a record takes its order from them, and whether a part began as an unfenced row.
   */
  Buffer withoutValuesOf(IntPredicate databases, Buffer into) {
    return count == 0 ? unchanged(into) : write(count, databases, into);
  }

  private Buffer unchanged(Buffer into) {
    return into.clear().append(bytes, from, until);
  }

  private int bitsOfValuesOver(int valueBytes) {
    int bits = 0;
    for (int i = 0; i < count; i++) {
      bits |= spans.get(i).valueBytes() > valueBytes ? bit(spans.get(i).database) : 0;
    }
    return bits;
  }

  private void read() {
    count = 0;
    version = 0;
    CodedInputStream input = CodedInputStream.newInstance(bytes, from, until - from);
    try {
      for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
        if (tag == VERSION) {
          version = input.readUInt64();
        } else if (tag == PART) {
          int outer = input.pushLimit(input.readRawVarint32());
          readPart(input, nextSpan());
          input.popLimit(outer);
        } else {
          input.skipField(tag);
        }
      }
    } catch (IOException noRecord) {
      count = 0;
    }
  }

  private Span nextSpan() {
    if (count == spans.size()) {
      spans.add(new Span());
    }
    return spans.get(count++);
  }

  private void readPart(CodedInputStream input, Span span) throws IOException {
    span.database = 0;
    span.hasToken = span.isMarkedUnfenced = span.inheritsUnfenced = false;
    span.from = span.valueFrom = span.valueUntil = span.until = from + input.getTotalBytesRead();
    for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
      switch (tag) {
        case DATABASE -> span.database = input.readUInt32();
        case TOKEN -> span.hasToken = input.readUInt64() != 0;
        case UNFENCED -> span.isMarkedUnfenced = input.readBool();
        case VALUE -> {
          input.skipRawBytes(input.readRawVarint32());
          span.valueFrom = span.until;
          span.valueUntil = from + input.getTotalBytesRead();
        }
        default -> input.skipField(tag);
      }
      span.until = from + input.getTotalBytesRead();
    }
  }

  private Buffer write(int parts, IntPredicate emptied, Buffer into) {
    into.clear().makeRoomFor(until - from + parts * (UNFENCED_IS_TRUE.length + 1));
    CodedOutputStream output = CodedOutputStream.newInstance(into.bytes);
    try {
      if (version != 0) {
        output.writeUInt64(StoredRecord.VERSION_FIELD_NUMBER, version);
      }
      for (int i = 0; i < parts; i++) {
        writePart(spans.get(i), emptied.test(spans.get(i).database), output);
      }
    } catch (IOException e) {
      throw new IllegalStateException("A record grew as it was shortened", e);
    }
    into.length = output.getTotalBytesWritten();
    return into;
  }

  private void writePart(Span span, boolean emptied, CodedOutputStream output) throws IOException {
    // Without its value, an adopted part would pass for a blank one.
    boolean unfenced = emptied ? span.isFromUnfencedRow() : span.inheritsUnfenced;
    int markBytes = unfenced && !span.isMarkedUnfenced ? UNFENCED_IS_TRUE.length : 0;
    int headBytes = (emptied ? span.valueFrom : span.valueUntil) - span.from;
    int tailBytes = span.until - span.valueUntil;
    output.writeUInt32NoTag(PART);
    output.writeUInt32NoTag(headBytes + tailBytes + markBytes);
    output.writeRawBytes(bytes, span.from, headBytes);
    output.writeRawBytes(bytes, span.valueUntil, tailBytes);
    output.writeRawBytes(UNFENCED_IS_TRUE, 0, markBytes);
  }
}
