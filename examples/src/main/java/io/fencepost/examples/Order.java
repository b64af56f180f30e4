package io.fencepost.examples;

/**
 * A ward's cabinet asks for a patient's tablets.
 *
 * @param number rises with each order of the cabinet, which sends the next only once it has an
 *     answer to this one
 */
public record Order(String cabinet, long number, int patientId, int tablets) {
  public Order {
    if (number < 1 || tablets < 1) {
      throw new IllegalArgumentException("An order's number and tablets must be at least 1.");
    }
  }

  public String reference() {
    return cabinet + "/" + number;
  }
}
