package io.fencepost.core.reign;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.fencepost.core.request.Call;
import io.fencepost.core.request.Caller;
import io.fencepost.protocol.Code;
import io.fencepost.protocol.Receipt;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.Response;
import io.fencepost.protocol.RunningHash;
import io.fencepost.protocol.Saved;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class OutcomesTest implements Caller {
  private static final ByteString VALUE = ByteString.copyFromUtf8("[]");

  @ParameterizedTest
  @ValueSource(strings = {"part", "event", "commit"})
  void aReceiptTellsTwoDatabasesApartWhoseNamesHaveOneHashCode(String kind) {
    assertThat("ward-ap").hasSameHashCodeAs("ward-c2");
    Receipt receipt = saved(write(kind, "ward-ap")).build();

    assertThat(Outcomes.answerFrom(receipt, write(kind, "ward-ap")).hasSaved()).isTrue();
    assertThat(Outcomes.answerFrom(receipt, write(kind, "ward-c2")).getFailure().getCode())
        .isEqualTo(Code.REQUEST_REUSED);
  }

  @Test
  void aReceiptOfFormat8StillAnswersItsRepeatAndNoOtherWrite() {
    long ofPart = RunningHash.next(0, "ward".hashCode(), RunningHash.ofValue(VALUE));
    Receipt receipt =
        saved(write("part", "ward"))
            .clearDigest()
            .setOldDigest(RunningHash.next(0, -1, ofPart))
            .build();

    assertThat(Outcomes.answerFrom(receipt, write("part", "ward")).hasSaved()).isTrue();
    assertThat(Outcomes.answerFrom(receipt, write("part", "lab")).getFailure().getCode())
        .isEqualTo(Code.REQUEST_REUSED);
  }

  private static Receipt.Builder saved(Call write) {
    return Outcomes.receiptFor(write).setSaved(Saved.newBuilder().setVersion(1));
  }

  private Call write(String kind, String database) {
    Request.Builder request = Request.newBuilder().setEntity("patient/1");
    if (kind.equals("commit")) {
      request
          .getCommitBuilder()
          .setToken(1)
          .addUpdatesBuilder()
          .addPartsBuilder()
          .setDatabase(database)
          .setValue(VALUE);
    } else if (kind.equals("part")) {
      request
          .getPatchBuilder()
          .setIdempotencyKey("key")
          .addPartsBuilder()
          .setDatabase(database)
          .setValue(VALUE);
    } else {
      request
          .getPatchBuilder()
          .setIdempotencyKey("key")
          .addEventsBuilder()
          .setDatabase(database)
          .setValue(VALUE);
    }
    return Call.of(request.build(), this);
  }

  @Override
  public void answer(Response response) {
    throw new AssertionError("Nothing is sent.");
  }

  @Override
  public boolean isGone() {
    return false;
  }

  @Override
  public String name() {
    return "test";
  }
}
