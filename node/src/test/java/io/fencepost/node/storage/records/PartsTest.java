package io.fencepost.node.storage.records;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.fencepost.core.state.RecordDraft;
import io.fencepost.node.storage.memory.Buffer;
import io.fencepost.protocol.StoredPart;
import io.fencepost.protocol.StoredRecord;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** What is done to a record's bytes must come to what the core does to its message. */
class PartsTest {
  private static final int[] DATABASES = {0, 1, 2, 33, 200, Integer.MIN_VALUE | 1};

  private final Random random = new Random(1);

  @Test
  void replacedPartsGoAsInADraft() throws InvalidProtocolBufferException {
    for (int each = 0; each < 20_000; each++) {
      StoredRecord earlier = record();
      StoredRecord later = record();

      assertThat(StoredRecord.parseFrom(Parts.merge(earlier.toByteArray(), later.toByteArray())))
          .isEqualTo(
              RecordDraft.withoutReplacedParts(earlier.toBuilder().mergeFrom(later).build()));
    }
  }

  @Test
  void anEmptiedPartKeepsAllElseAndTheRowNeverGrows() throws InvalidProtocolBufferException {
    for (int each = 0; each < 20_000; each++) {
      StoredRecord record = record();
      StoredRecord.Builder expected = record.toBuilder();
      for (StoredPart.Builder part : expected.getPartsBuilderList()) {
        if (part.getDatabase() % 2 != 0) {
          part.setFromUnfencedRow(RecordDraft.isFromUnfencedRow(part.build())).clearValue();
        }
      }

      byte[] emptied =
          Parts.of(record.toByteArray()).withoutValuesOf(id -> id % 2 != 0, new Buffer()).take();

      assertThat(StoredRecord.parseFrom(emptied)).isEqualTo(expected.build());
      assertThat(emptied.length).isLessThanOrEqualTo(record.getSerializedSize());
    }
  }

  /** Its parts are of about the size at which their length takes a second byte. */
  private StoredRecord record() {
    StoredRecord.Builder record = StoredRecord.newBuilder().setVersion(random.nextInt(1_000));
    for (int parts = random.nextInt(6); parts > 0; parts--) {
      StoredPart.Builder part =
          record
              .addPartsBuilder()
              .setDatabase(DATABASES[random.nextInt(DATABASES.length)])
              .setToken(random.nextInt(3) * 1_000_000_000_000L)
              .setValue(ByteString.copyFrom(new byte[random.nextInt(2) * random.nextInt(140)]))
              .setFromUnfencedRow(random.nextInt(5) == 0);
      if (random.nextInt(5) == 0) {
        part.setValueToken(7);
      }
    }
    return record.build();
  }
}
