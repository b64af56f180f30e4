package io.fencepost.core.base;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class PlainJsonTest {
  private static final List<String> ORDINARY =
      List.of(
          "{\"a\":1,\"b\":\"x\",\"ab\":-0.5}",
          " { \"ward\" : {\"a\": [1, 20, {\"a\": null}], \"b\": {}},\n\"a\": [], \"b\": true } ",
          "[\"M\u00fcller \\\"\\\\\\n\",false,0,{\"\u00e4\":\"\",\"\":10}]",
          "-12.50");

  private static final byte[] LIKELY = "{}[]\":,\\ \n-+.0019eEabtu/\0\u001f\u00e4".getBytes(UTF_8);

  @Test
  void ordinaryPartsNeedNoParser() {
    assertThat(ORDINARY).allMatch(text -> PlainJson.passes(ByteString.copyFromUtf8(text)));
  }

  @Test
  void itPassesNothingThatTheParserRefuses() {
    SplittableRandom random = new SplittableRandom(1);
    int passed = 0;
    for (int i = 0; i < 200_000; i++) {
      ByteString text = ByteString.copyFromUtf8(ORDINARY.get(i % ORDINARY.size()));
      for (int changes = random.nextInt(1, 4); changes > 0; changes--) {
        text = changed(text, random);
      }
      if (PlainJson.passes(text)) {
        passed++;
        assertThat(Json.isValid(text, /* uniqueNames= */ true)).as("%s", text).isTrue();
      }
    }

    assertThat(passed).isGreaterThan(10_000);
  }

  @Test
  void whatIsPastTheParsersLimitsIsLeftToIt() {
    assertThat(
            List.of(
                "[".repeat(2_000) + "]".repeat(2_000),
                "1".repeat(2_000),
                "{\"" + "a".repeat(60_000) + "\":1}",
                "{\"a\":1,\"\\u0061\":2}"))
        .noneMatch(text -> Json.isUnambiguous(ByteString.copyFromUtf8(text)));
  }

  /** With one byte put in, taken out or replaced. */
  private static ByteString changed(ByteString text, SplittableRandom random) {
    int from = random.nextInt(text.size() + 1);
    int until = Math.min(text.size(), from + random.nextInt(2));
    ByteString middle =
        ByteString.copyFrom(LIKELY, random.nextInt(LIKELY.length), random.nextInt(2));
    return text.substring(0, from).concat(middle).concat(text.substring(until));
  }
}
