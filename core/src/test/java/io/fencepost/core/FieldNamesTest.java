package io.fencepost.core;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.fencepost.core.base.Json;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class FieldNamesTest {
  /** A parser that remembers a name hands out the very same string again. */
  @Test
  void noNameStaysInTheHeapForLong() throws IOException {
    String first = parsedName("first");
    for (int i = 0; i < 50; i++) {
      parsedName(i + "x".repeat(49_000));
    }

    assertThat(parsedName("first")).isEqualTo(first).isNotSameAs(first);
  }

  private static String parsedName(String name) throws IOException {
    return Json.parse(ByteString.copyFromUtf8("{\"" + name + "\": 1}")).fieldNames().next();
  }
}
