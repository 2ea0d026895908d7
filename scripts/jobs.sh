# shellcheck shell=bash
# Runs commands in parallel, each with a log file in $log_directory. The sourcing script sets that variable.

declare -A job_names

# Usage: start_job NAME COMMAND...
start_job() {
  mkdir -p "${log_directory:?}"
  (
    job_status=0
    "${@:2}" >"$log_directory/$1.log" 2>&1 || job_status=$?
    echo "== $1 finished with exit status $job_status (at $SECONDS s)"
    exit $job_status
  ) &
  job_names[$!]=$1
}

# Usage: wait_for_jobs [EXCLUDED_NAME]
# Prints the log of each failed job, without the progress lines of Ninja and CTest. Returns 1 if a job failed.
# shellcheck disable=SC2120  # The argument is optional.
wait_for_jobs() {
  local process_id wait_status=0
  for process_id in "${!job_names[@]}"; do
    [[ ${job_names[$process_id]} != "${1:-}" ]] || continue
    if ! wait "$process_id"; then
      echo "== Log of ${job_names[$process_id]}"
      grep -vE '^\[[0-9]+/[0-9]+\]|^ *Start +[0-9]+:| Passed +[0-9.]+ sec$' \
        "$log_directory/${job_names[$process_id]}.log" || true
      wait_status=1
    fi
    unset "job_names[$process_id]"
  done
  return $wait_status
}
