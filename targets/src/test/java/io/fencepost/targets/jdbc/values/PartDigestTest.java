package io.fencepost.targets.jdbc.values;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import io.fencepost.protocol.HeldRow.Since;
import io.fencepost.targets.jdbc.OwnReads;
import java.util.List;
import org.junit.jupiter.api.Test;

class PartDigestTest {
  private static final String VALUES =
      """
      1 1.0 10e-1 0 0.00 "1" true [] {} [1,2] [2,1] [[1],2] [{}] {"a":1} {"a":1.00} {"b":1} \
      {"a":null} {"a":1,"b":2} {"b":2,"a":1} {"a":2,"b":1} {"a":1,"b":null} {"a":{}} {"a":[]} \
      {"a":{"b":1,"c":2}} {"a":{"c":2,"b":1}} {"a":{"b":1}} \
      """;

  @Test
  void aDigestJudgesEveryRowAsItsPartWould() {
    List<ByteString> values =
        Splitter.on(' ').splitToStream(VALUES).map(ByteString::copyFromUtf8).toList();
    for (ByteString part : values) {
      for (ByteString row : values) {
        assertThat(PartDigest.since(PartDigest.of(part), row))
            .as("%s in a row that was given %s", row.toStringUtf8(), part.toStringUtf8())
            .isEqualTo(OwnReads.matches(part, row) ? Since.UNCHANGED : Since.CHANGED);
      }
    }
  }
}
