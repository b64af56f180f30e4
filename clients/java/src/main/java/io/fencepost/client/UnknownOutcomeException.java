package io.fencepost.client;

/**
 * The write may or may not be saved, now or later. Repeat a patch that has an idempotency key.
 * After an update, update again, and let the function look at the record first. A record shows no
 * event, so that works for events only if their update also notes them in a part. Nothing settles a
 * patch without a key: it may still arrive after any read or update.
 */
public final class UnknownOutcomeException extends FencepostException {
  private static final long serialVersionUID = 1;

  UnknownOutcomeException(String detail) {
    super("The write may or may not be saved. " + detail);
  }
}
