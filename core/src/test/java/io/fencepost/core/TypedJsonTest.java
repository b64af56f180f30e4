package io.fencepost.core;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16BE;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fencepost.protocol.TypedJson;
import java.nio.charset.Charset;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TypedJsonTest {
  private static final String CLEAN = "{\"name\":\"Müller\",\"dose\":1.50}";

  @Test
  void aFileAsEditorsSaveItGivesTheSameValue() {
    String saved = "\uFEFF" + CLEAN.replace(",", ",\r\n\t") + "\r\n\r\n";
    for (Charset charset : List.of(UTF_8, UTF_16LE, UTF_16BE)) {
      assertThat(TypedJson.read(saved.getBytes(charset), "It").toString()).isEqualTo(CLEAN);
    }
  }

  @Test
  void anotherEncodingIsNamed() {
    assertThatThrownBy(() -> TypedJson.read(CLEAN.getBytes(ISO_8859_1), "It"))
        .hasMessageContaining("save it as UTF-8");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {"a": "secret"}, "b": 1}       | closing brace too many
          {"a": "secret"}}               | closing brace too many
          {"a": "secret"} {"b": 1}       | closing brace too many
          {"a": {"b": "secret", "b": 2}} | Duplicate field 'b'
          {"a": "secret"                 | ends too early
          {"a": "secret",}               | a comma too many
          {"a": secret}                  | without straight double quotes
          secret                         | without straight double quotes
          {"a": “secret”}                | straight
          {"a": 1 /* secret */}          | no comments
          {"a": "C:\\secret"}            | must be doubled
          {"a": "se\tcret"}              | line break or a tab
          {"a": 1e9999999999}            | exponent
          ` `                            | is empty
          """)
  void aSlipIsRefusedWithItsCauseAndNoValue(String text, String cause) {
    assertThatThrownBy(() -> TypedJson.read(text, "The file"))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageStartingWith("The file is not valid JSON")
        .hasMessageContaining(cause)
        .hasMessageNotContaining("secret")
        .hasNoCause();
  }

  @Test
  void thePlaceIsNamed() {
    assertThatThrownBy(() -> TypedJson.read("{\n\"a\": 1,\n\"a\": 2}", "It"))
        .hasMessageContaining("at line 3, column");
  }
}
