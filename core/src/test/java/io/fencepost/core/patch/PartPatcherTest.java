package io.fencepost.core.patch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.google.protobuf.ByteString;
import io.fencepost.core.base.Json;
import io.fencepost.protocol.Code;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Single quotes stand for double ones. */
class PartPatcherTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {'foo':'bar'} | {'op':'add','path':'/baz','value':'qux'} | {'baz':'qux','foo':'bar'}
          {'foo':['bar','baz']} | {'op':'add','path':'/foo/1','value':'qux'} | {'foo':['bar','qux','baz']}
          {'baz':'qux','foo':'bar'} | {'op':'remove','path':'/baz'} | {'foo':'bar'}
          {'foo':['bar','qux','baz']} | {'op':'remove','path':'/foo/1'} | {'foo':['bar','baz']}
          {'baz':'qux'} | {'op':'replace','path':'/baz','value':'boo'} | {'baz':'boo'}
          {'foo':{'w':1},'qux':{}} | {'op':'move','from':'/foo/w','path':'/qux/t'} | {'foo':{},'qux':{'t':1}}
          {'foo':[1,2,3,4]} | {'op':'move','from':'/foo/1','path':'/foo/3'} | {'foo':[1,3,4,2]}
          {'foo':['a',2,'c']} | {'op':'test','path':'/foo/1','value':2} | {'foo':['a',2,'c']}
          {'foo':1} | {'op':'add','path':'/child','value':{'g':{}}} | {'foo':1,'child':{'g':{}}}
          {'foo':1} | {'op':'add','path':'/baz','value':2,'xyz':123} | {'foo':1,'baz':2}
          {'/':9,'~1':10} | {'op':'test','path':'/~01','value':10} | {'/':9,'~1':10}
          {'foo':['bar']} | {'op':'add','path':'/foo/-','value':['abc']} | {'foo':['bar',['abc']]}
          {'a':[1]} | {'op':'copy','from':'/a','path':'/b'},{'op':'remove','path':'/b/0'} | {'a':[1],'b':[]}
          {'/':9,'~1':10} | {'op':'remove','path':'/~01'} | {'/':9}
          {'~1':{'~0':1}} | {'op':'move','from':'/~01/~00','path':'/~01/~0~1'} | {'~1':{'~/':1}}
          {'a':1} | {'op':'add','path':'/b','value':null} | {'a':1,'b':null}
          {'a':null} | {'op':'replace','path':'/a','value':1} | {'a':1}
          {'a':null} | {'op':'remove','path':'/a'} | {}
          {'a':1} | {'op':'replace','path':'','value':[1]} | [1]
          {'a':1} | {'op':'move','from':'/a','path':'/a'} | {'a':1}
          {} | {'op':'add','path':'/0','value':1},{'op':'add','path':'/','value':2} | {'0':1,'':2}
          {'a':{'x':1.0}} | {'op':'test','path':'/a','value':{'x':1}} | {'a':{'x':1.0}}
          """)
  void doesWhatRfc6902Says(String part, String operations, String expected) throws Exception {
    assertThat(Json.parse(apply(part, operations))).isEqualTo(Json.parse(json(expected)));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {'baz':'secret'} | {'op':'test','path':'/baz','value':'bar'} | PRECONDITION_FAILED
          {'/':9,'~1':10} | {'op':'test','path':'/~01','value':'10'} | PRECONDITION_FAILED
          {} | {'op':'test','path':'/a','value':null} | PRECONDITION_FAILED
          {'secret':5,'secret':50} | {'op':'add','path':'/note','value':1} | INVALID
          {'foo':'secret'} | {'op':'add','path':'/baz/bat','value':'qux'} | INVALID
          {'foo':'secret'} | {'op':'add','path':'/foo/bat','value':'qux'} | INVALID
          {'foo':[]} | {'op':'add','path':'/foo/1','value':1} | INVALID
          {'foo':[1,2]} | {'op':'add','path':'/foo/01','value':1} | INVALID
          {'foo':[1]} | {'op':'remove','path':'/foo/1'} | INVALID
          {'foo':[1]} | {'op':'remove','path':'/foo/-'} | INVALID
          {'foo':[1]} | {'op':'replace','path':'/foo/-','value':1} | INVALID
          {'foo':[1]} | {'op':'replace','path':'/foo/1','value':1} | INVALID
          {'foo':[1]} | {'op':'add','path':'/foo/99999999999','value':1} | INVALID
          {} | {'op':'remove','path':'/a'} | INVALID
          {} | {'op':'replace','path':'/a','value':1} | INVALID
          {} | {'op':'copy','from':'/a','path':'/b'} | INVALID
          {'a':{}} | {'op':'move','from':'/a','path':'/a/b'} | INVALID
          {'a':[[],[]]} | {'op':'move','from':'/a/0','path':'/a/0/0'} | INVALID
          {'n':'secret'} | {'op':'increment','path':'/n','value':1} | INVALID
          {'n':1} | {'op':'increment','path':'/n','value':1e999999999} | TOO_LARGE
          """)
  void refusesWithoutQuotingThePart(String part, String operations, Code code) {
    assertThat(refusal(part, operations).code()).isEqualTo(code);
    assertThat(refusal(part, operations).detailFor("records")).doesNotContain("secret");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          `` | 5 | {'n':5}
          {'n':5} | -7 | {'n':-2}
          {'n':0.10} | 0.20 | {'n':0.30}
          {'n':90} | 10 | {'n':100}
          {'n':9223372036854775807} | 1 | {'n':9223372036854775808}
          {'dose':2.50,'n':1} | 1 | {'dose':2.50,'n':2}
          """)
  void incrementCountsFromZeroAndKeepsEveryDigit(String part, String by, String expected)
      throws PatchRefused {
    assertThat(apply(part, "{'op':'increment','path':'/n','value':" + by + "}"))
        .isEqualTo(json(expected));
  }

  @Test
  void aNumberThatItDoesNotTouchKeepsItsSpellingAndAStringItsCharacters() throws Exception {
    String others =
        "'a':[-0,-0.0,0.0000001,1e3,1E+3,1.5e1,2.50,9007199254740993,1e400,0.30000000000000004],"
            + "'s':'\\u0000\\uD800 é'";
    assertThat(apply("{" + others + ",'n':1}", "{'op':'increment','path':'/n','value':1}"))
        .isEqualTo(json("{" + others + ",'n':2}"));
    assertThat(apply("{}", "{'op':'add','path':'/a','value':-0.0}")).isEqualTo(json("{'a':-0.0}"));
  }

  @Test
  void removingTheWholePartOrMakingItNullDeletesIt() throws PatchRefused {
    assertThat(apply("{'a':1}", "{'op':'remove','path':''}")).isEmpty();
    assertThat(apply("{'a':1}", "{'op':'replace','path':'','value':null}")).isEmpty();
  }

  @Test
  void aPatchThatDoublesThePartAgainAndAgainIsStopped() {
    String doubling = times(60, "{'op':'copy','from':'','path':'/-'}");

    assertThat(refusal("[1]", doubling).code()).isEqualTo(Code.TOO_LARGE);
  }

  @Test
  void aPatchThatNestsThePartBeyondReadingIsStopped() {
    String deep = "[".repeat(900) + "]".repeat(900);
    String nesting = "{'op':'copy','from':'','path':'" + "/0".repeat(900) + "'}";

    assertThat(refusal(deep, nesting).code()).isEqualTo(Code.TOO_LARGE);
  }

  @Test
  void manyOperationsOnALargePartAreStopped() {
    String large = "['" + "x".repeat(1_000_000) + "']";
    String busywork = times(1_000, "{'op':'add','path':'/-','value':1}");

    assertThat(refusal(large, busywork).code()).isEqualTo(Code.TOO_LARGE);
  }

  @Test
  void wholeCharactersKeepTheirSizeAndHalvesStayEscaped() throws PatchRefused {
    String text = "'" + "x🏥".repeat(10_000) + "\\uD83Dx\\uDE00\\uD83D'";

    assertThat(apply("[" + text + "]", "{'op':'add','path':'/-','value':1}"))
        .isEqualTo(json("[" + text + ",1]"));
  }

  @Test
  void noPathMakesANameThatCouldNotBeReadAgain() {
    for (String name : List.of("\\ud800", "x".repeat(60_000))) {
      assertThat(refusal("{}", "{'op':'add','path':'/" + name + "','value':1}").code())
          .isEqualTo(Code.INVALID);
    }
  }

  private static ByteString apply(String part, String operations) throws PatchRefused {
    return PartPatcher.apply(json("[" + operations + "]"), json(part));
  }

  private static PatchRefused refusal(String part, String operations) {
    return assertThrows(PatchRefused.class, () -> apply(part, operations));
  }

  private static String times(int count, String operation) {
    return String.join(",", Collections.nCopies(count, operation));
  }

  private static ByteString json(String text) {
    return ByteString.copyFromUtf8(text.replace('\'', '"'));
  }
}
