package io.fencepost.core.patch;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import io.fencepost.core.base.Json;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;

class PatchFuzzTest {
  private static final String PART = "{\"a\":{\"b\":[1,2.50,\"x\"],\"c~/\":null},\"n\":1e3}";
  private static final String NAMES = "add remove replace move copy test increment";
  private static final String PATHS =
      " / // /a /a/b /a/b/- /a/b/0 /a/b/3 /a/b/01 /a/b/-1 /a/b/99999999999 /a/c~0~1 /n /n/x /0 /-";
  private static final String VALUES =
      "null 0 -0.0 1e400 1e-400 1e2147483647 10e2147483647 {} [] [[]] {\"\":1} \"\\ud800\" true "
          + "9".repeat(999)
          + " 0.000001"
          + "1".repeat(990);

  /** A part on the first line, and operations on the rest. */
  static Stream<byte[]> seeds() {
    return Stream.of(
            "{'op':'add','path':'/a/b/-','value':{'k':true}},{'op':'remove','path':'/a/b/0'}",
            "{'op':'replace','path':'','value':[]},{'op':'add','path':'/0','value':'\\ud800'}",
            "{'op':'move','from':'/a/c~0~1','path':'/m'},{'op':'move','from':'/a','path':''}",
            "{'op':'copy','from':'','path':'/a/all'},{'op':'test','path':'/n','value':1000}",
            "{'op':'increment','path':'/n','value':-0.5},{'op':'increment','path':'','value':1}",
            "{'op':'add','path':'/e','value':1e2147483647},{'op':'remove','path':''}")
        .map(operations -> (PART + "\n[" + operations.replace('\'', '"') + "]").getBytes(UTF_8));
  }

  @MethodSource("seeds")
  @FuzzTest
  void aPatchIsRefusedOrLeavesAPartThatCouldHaveBeenCommitted(byte[] input) {
    int end = Bytes.indexOf(input, (byte) '\n');
    ByteString part = ByteString.copyFrom(input, 0, Math.max(0, end));
    if (!part.isEmpty() && !Json.isValid(part)) {
      return;
    }
    check(Json.orDeletion(part), ByteString.copyFrom(input).substring(end + 1));
  }

  /** Random bytes are seldom JSON, so here each byte picks a word. Each operation is one patch. */
  @MethodSource("seeds")
  @FuzzTest
  void soIsEachOfASeriesOfWellFormedPatches(byte[] choices) {
    ByteString part = ByteString.copyFromUtf8(PART);
    for (int at = 0; at + 4 <= Math.min(choices.length, 40); at += 4) {
      String operations =
          "[{\"op\":\"%s\",\"path\":\"%s\",\"from\":\"%s\",\"value\":%s}]"
              .formatted(
                  pick(NAMES, choices[at]),
                  pick(PATHS, choices[at + 1]),
                  pick(PATHS, choices[at + 2]),
                  pick(VALUES, choices[at + 3]));
      part = check(part, ByteString.copyFromUtf8(operations));
    }
  }

  private static String pick(String words, byte choice) {
    String[] all = words.split(" ", -1);
    return all[Byte.toUnsignedInt(choice) % all.length];
  }

  /** Returns the part as it is afterwards. */
  private static ByteString check(ByteString part, ByteString operations) {
    try {
      ByteString patched = PartPatcher.apply(operations, part);
      assertThat(patched.isEmpty() || Json.isValid(patched)).isTrue();
      assertThat(Json.orDeletion(patched)).isEqualTo(patched);
      return patched;
    } catch (PatchRefused refused) {
      assertThat(refused.detailFor("records")).isNotBlank();
      return part;
    }
  }
}
