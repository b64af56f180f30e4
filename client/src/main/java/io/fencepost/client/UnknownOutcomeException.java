package io.fencepost.client;

/**
 * The write may or may not be saved, now or later. Do not simply repeat it, unless it is a patch
 * with an idempotency key: update again, and let the function look at the record first.
 */
public final class UnknownOutcomeException extends FencepostException {
  private static final long serialVersionUID = 1;

  UnknownOutcomeException(String detail) {
    super("The write may or may not be saved. " + detail);
  }
}
