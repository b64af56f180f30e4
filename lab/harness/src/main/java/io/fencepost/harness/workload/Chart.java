package io.fencepost.harness.workload;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.protobuf.ByteString;
import java.util.SplittableRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A patient's part in a department's schema, and the order that goes with it as an event. */
public record Chart(long id, int run, Stay stay, String name, String weight, String note) {
  private static final Pattern STAY = Pattern.compile("\"bed\":(\\w+),\"mother\":(\\w+),");
  private static final int MOST_BYTES_THROUGH_STAY = 96;
  private static final int NAME_LETTERS = 12;

  static Chart draw(long id, int run, Stay stay, int noteLetters, SplittableRandom random) {
    String weight = random.nextInt(3, 150) + "." + random.nextInt(1, 10);
    String name = Payload.letters(NAME_LETTERS, random);
    return new Chart(id, run, stay, name, weight, Payload.letters(noteLetters, random));
  }

  static String drawDrug(SplittableRandom random) {
    return Payload.letters(NAME_LETTERS, random);
  }

  public static byte[] order(long id, int run, String drug) {
    return ("{\"id\":" + id + ",\"run\":" + run + ",\"drug\":\"" + drug + "\"}").getBytes(US_ASCII);
  }

  /** Reads what {@link #bytes} wrote. */
  public static Stay stayIn(ByteString part) {
    String start = part.substring(0, Math.min(part.size(), MOST_BYTES_THROUGH_STAY)).toStringUtf8();
    Matcher stay = STAY.matcher(start);
    checkArgument(stay.find(), "This is no chart: %s", start);
    return new Stay(number(stay.group(1)), number(stay.group(2)));
  }

  public byte[] bytes() {
    return ("{\"id\":" + id + ",\"run\":" + run)
        .concat(",\"bed\":" + json(stay.bed()) + ",\"mother\":" + json(stay.mother()))
        .concat(",\"name\":\"" + name + "\",\"weight\":" + weight + ",\"note\":\"" + note + "\"}")
        .getBytes(US_ASCII);
  }

  private static String json(int number) {
    return number == Stay.NONE ? "null" : Integer.toString(number);
  }

  private static int number(String json) {
    return json.equals("null") ? Stay.NONE : Integer.parseInt(json);
  }
}
