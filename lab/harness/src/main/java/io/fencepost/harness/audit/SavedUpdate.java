package io.fencepost.harness.audit;

import java.util.Map;

/**
 * An update as its writer saw it.
 *
 * @param baseVersion the version of the record that the writer was shown
 * @param parts JSON, by database
 */
record SavedUpdate(String entity, long baseVersion, long token, Map<String, String> parts) {}
