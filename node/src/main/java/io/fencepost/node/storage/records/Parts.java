package io.fencepost.node.storage.records;

import com.google.common.primitives.Bytes;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import io.fencepost.core.state.RecordDraft;
import io.fencepost.protocol.StoredPart;
import io.fencepost.protocol.StoredRecord;
import java.io.IOException;
import java.util.HashSet;
import java.util.Set;

/**
 * All that the files know of a value: that it may be a {@link StoredRecord}, whose parts are
 * replaced by later ones for the same database. Any other value has no parts, and is kept as it is.
 */
final class Parts {
  private static final int PART = StoredRecord.PARTS_FIELD_NUMBER;

  private interface Visitor {
    void visit(int database, boolean hasValue);
  }

  private static final class Summary implements Visitor {
    int held;
    boolean deletes;

    @Override
    public void visit(int database, boolean hasValue) {
      held |= hasValue ? 1 << database % Integer.SIZE : 0;
      deletes |= !hasValue && database >= 0; // A negative id holds only a token.
    }
  }

  private Parts() {}

  /**
   * A bit for each part that has a value. Databases share bits when there are more than 32, so this
   * may guide the cleaner, but never decides what is dropped.
   */
  static int held(byte[] bytes, int offset, int length) {
    Summary summary = new Summary();
    return walk(bytes, offset, length, summary) ? summary.held : 0;
  }

  static int held(byte[] value) {
    return held(value, 0, value.length);
  }

  static boolean deletesAny(byte[] change) {
    Summary summary = new Summary();
    return walk(change, 0, change.length, summary) && summary.deletes;
  }

  static Set<Integer> databases(byte[] value) {
    Set<Integer> found = new HashSet<>();
    return walk(value, 0, value.length, (id, hasValue) -> found.add(id)) ? found : Set.of();
  }

  /** One change that has the effect of both. */
  static byte[] merge(byte[] earlier, byte[] later) {
    byte[] joined = Bytes.concat(earlier, later);
    try {
      return RecordDraft.withoutReplacedParts(parse(joined)).toByteArray();
    } catch (IOException noRecord) {
      return joined;
    }
  }

  /**
   * Empties the parts that the later changes replace. The parts themselves stay, because a record
   * takes its order from them, and whether a part began as an unfenced row.
   */
  static byte[] withoutReplacedValues(byte[] value, byte[] later) {
    Set<Integer> replaced = databases(later);
    if (replaced.isEmpty()) {
      return value;
    }
    try {
      StoredRecord.Builder record = parse(value).toBuilder();
      for (int i = 0; i < record.getPartsCount(); i++) {
        StoredPart part = record.getParts(i);
        if (replaced.contains(part.getDatabase())) {
          // Without its value, an adopted part would pass for a blank one.
          boolean unfenced = RecordDraft.isFromUnfencedRow(part);
          record.setParts(i, part.toBuilder().clearValue().setFromUnfencedRow(unfenced));
        }
      }
      return record.build().toByteArray();
    } catch (IOException noRecord) {
      return value;
    }
  }

  private static StoredRecord parse(byte[] value) throws IOException {
    CodedInputStream input = UnsafeByteOperations.unsafeWrap(value).newCodedInput();
    input.enableAliasing(true);
    return StoredRecord.parseFrom(input);
  }

  /** By hand, because a start does it for every row. False if the bytes are no record. */
  private static boolean walk(byte[] bytes, int offset, int length, Visitor visitor) {
    CodedInputStream input = CodedInputStream.newInstance(bytes, offset, length);
    try {
      for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
        if (WireFormat.getTagFieldNumber(tag) == PART) {
          int outer = input.pushLimit(input.readRawVarint32());
          visitPart(input, visitor);
          input.popLimit(outer);
        } else {
          input.skipField(tag);
        }
      }
      return true;
    } catch (IOException noRecord) {
      return false;
    }
  }

  private static void visitPart(CodedInputStream input, Visitor visitor) throws IOException {
    int database = 0;
    boolean hasValue = false;
    for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
      int field = WireFormat.getTagFieldNumber(tag);
      if (field == StoredPart.DATABASE_FIELD_NUMBER) {
        database = input.readUInt32();
      } else {
        hasValue |= field == StoredPart.VALUE_FIELD_NUMBER; // An empty one is not written.
        input.skipField(tag);
      }
    }
    visitor.visit(database, hasValue);
  }
}
