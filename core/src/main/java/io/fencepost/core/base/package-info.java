/**
 * The settings, failures and checks of JSON that all of the core shares. It has no thread of its
 * own.
 */
package io.fencepost.core.base;
