package io.fencepost.harness.demo;

/** The JSON array of allergies that the doctor and the nurse both add to. */
final class Allergies {
  static final String NONE = "[]";

  private Allergies() {}

  static String with(String allergies, String allergy) {
    String earlier = allergies.equals(NONE) ? "[" : allergies.replace("]", ",");
    return earlier + '"' + allergy + "\"]";
  }
}
