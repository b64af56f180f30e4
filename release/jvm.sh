# shellcheck shell=bash
# Chooses the JVM's options for a command. The launchers of the sources and of a release share it.

run_jvm() { # CLASS_PATH MAIN STEADY_ARGS ARGUMENT...
  local class_path=$1 main=$2 steady_args=$3 java=${JAVA_HOME:+$JAVA_HOME/bin/}java
  shift 3
  if ! command -v "$java" >/dev/null; then
    echo "fencepost: $java is missing. It needs Java 17 or later. On Debian: apt-get install default-jre-headless" >&2
    exit 1
  fi

  # Netty, protobuf and RocksDB use native code and Unsafe, of which newer JVMs warn.
  options=(--enable-native-access=ALL-UNNAMED -Dsun.misc.unsafe.memory.access=allow)
  steady=(-XX:+AlwaysPreTouch "@$steady_args")
  export GLIBC_TUNABLES=${GLIBC_TUNABLES:-glibc.malloc.hugetlb=1}
  light=(-XX:+UseSerialGC -XX:TieredStopAtLevel=1)
  case "${1:-} ${2:-}" in
    node\ *)
      # The JVM knows a container's limit.
      options+=(-XX:MaxRAMPercentage=25 -XX:ErgoHeapSizeLimit=4g "${steady[@]}")
      options+=(-XX:+ExitOnOutOfMemoryError)
      ;;
    store\ serve) options+=(-Xms96m -Xmn64m -Xmx256m "${light[@]}" -XX:+ExitOnOutOfMemoryError) ;;
    bench\ *)
      # A history is kept outside the heap.
      memory_mb=$(awk '/^MemTotal/ { print int($2 / 1024) }' /proc/meminfo)
      heap_mb=$((memory_mb / 8 < 8192 ? memory_mb / 8 : 8192))
      options+=("-Xmx${heap_mb}m" "-XX:MaxDirectMemorySize=$((memory_mb / 2))m" "${steady[@]}")
      # One process stands for hundreds of application servers. On a large machine it has a core for each thread.
      cores=$(nproc)
      options+=("-Dfencepost.client.threads=$((cores < 32 ? (cores + 2) / 3 : cores / 4 - 1))")
      ;;
    torture\ * | simulate\ *) options+=(-XX:MaxRAMPercentage=40 -XX:+UseG1GC -XX:MaxGCPauseMillis=10) ;;
    *) options+=("${light[@]}") ;;
  esac
  # Pacing stalls whoever allocates while the collector waits for a core (journal/pinning.md).
  # Its control thread would otherwise wake up every millisecond (journal/loops.md).
  # A cycle begins early enough to end in time on a crowded machine (journal/collector.md).
  # Some makers' JVMs lack this collector, and then keep their own.
  shenandoah=(-XX:+UseShenandoahGC -XX:+UnlockExperimentalVMOptions -XX:-ShenandoahPacing -XX:ShenandoahControlIntervalMin=10
    -XX:ShenandoahMinFreeThreshold=25)
  read -ra extra_options <<<"${FENCEPOST_JAVA_OPTS:-}"
  # The JVM refuses to start with two collectors, so the caller's choice replaces ours.
  if [[ ${extra_options[*]} == *-XX:+Use*GC* ]]; then
    options+=(-XX:-UseG1GC -XX:-UseSerialGC)
  elif [[ ${options[*]} == *AlwaysPreTouch* ]] && "$java" -Xmx16m "${shenandoah[@]}" -version &>/dev/null; then
    options+=("${shenandoah[@]}")
  fi

  # Without a locale, as under cron or systemd, the JVM loses all but ASCII from its arguments.
  case $(locale charmap 2>/dev/null) in
    '' | ANSI_X3.4-1968 | ASCII | US-ASCII) export LC_ALL=C.UTF-8 ;;
  esac

  exec "$java" -XX:+PerfDisableSharedMem "${options[@]}" "${extra_options[@]}" \
    -cp "$class_path" "$main" "$@"
}
