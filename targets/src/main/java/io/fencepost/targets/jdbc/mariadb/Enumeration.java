package io.fencepost.targets.jdbc.mariadb;

import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * A column or parameter of MariaDB's that is an ENUM, a SET or a BIT, which alone has no members.
 *
 * @param owner the name of its table or routine
 * @param place as {@link Destinations} has it, which is unknown for a function's parameter
 */
public record Enumeration(String owner, String place, boolean isSet, List<String> members) {
  private static final Pattern MEMBER = Pattern.compile("'((?:[^']|'')*+)'");

  static Enumeration of(String owner, String place, String type) {
    List<String> members = MEMBER.matcher(type).results().map(it -> it.group(1)).toList();
    return new Enumeration(owner, place, type.startsWith("set"), members);
  }

  public static Optional<String> misreaderAmong(List<Enumeration> types) {
    return types.stream()
        .filter(Enumeration::hasMisplacedNumber)
        .map(Enumeration::owner)
        .findFirst();
  }

  boolean isBits() {
    return members.isEmpty();
  }

  boolean mayGet(String destination) {
    return !destination.equals(Destinations.COMPUTED)
        && (destination.equals(Destinations.UNKNOWN)
            || place.equals(Destinations.UNKNOWN)
            || place.equalsIgnoreCase(destination));
  }

  /** A bound number is a position in an ENUM, and a row of bits in a SET. */
  boolean hasMisplacedNumber() {
    return IntStream.range(0, members.size())
        .anyMatch(
            i ->
                members.get(i).matches("\\s*[-+]?\\d+(\\.\\d*)?")
                    && !members.get(i).equals(Long.toString(isSet ? 1L << i : i + 1)));
  }
}
