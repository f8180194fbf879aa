# shellcheck shell=bash
# What scripts/build, scripts/test and scripts/lint share. Source it from the repository's root.

# Checkouts in different folders then share the compiler's cache.
export CCACHE_BASEDIR=$PWD CCACHE_NOHASHDIR=1

# How many compilers to run at once: JOBS, or one for each core as far as memory allows.
job_count() {
  local -r kib_per_job=1500000 # The largest translation units need about this much.
  local kib limit
  kib=$(awk '/^MemAvailable:/ { print $2 }' /proc/meminfo)
  limit=$(cat /sys/fs/cgroup/memory.max 2>/dev/null || true)
  if [[ $limit =~ ^[0-9]+$ ]] && ((limit / 1024 < kib)); then kib=$((limit / 1024)); fi
  local jobs=$((kib / kib_per_job)) cores
  cores=$(nproc)
  echo "${JOBS:-$((jobs < 1 ? 1 : jobs > cores ? cores : jobs))}"
}

# configure FOLDER [CMAKE OPTION...]
configure() {
  local -r folder=$1
  local generator=(-G Ninja)
  shift
  if [[ -e $folder/CMakeCache.txt ]]; then generator=(); fi
  cmake -S . -B "$folder" "${generator[@]}" --log-level=WARNING "$@" >&2
}

# compile FOLDER [TARGET...]
compile() {
  local -r folder=$1
  shift
  cmake --build "$folder" --parallel "$(job_count)" --target "${@:-all}" >&2
}
