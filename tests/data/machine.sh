# shellcheck shell=bash
# The system's commands that the manual uses, for a machine whose file system is the directory $ROOT.

if ((EUID == 0)); then
    service_uid=65534
    as_service_user=(setpriv --reuid "$service_uid" --regid "$service_uid" --clear-groups)
else
    service_uid=$EUID
    as_service_user=(env)
fi

# The test supplies target/release/slotledger.
cargo() { [[ $* == "build --release --locked --no-default-features" ]]; }

useradd() { :; }

sudo() { [[ "$1 $2" == "-u slotledger" ]] && "${as_service_user[@]}" "${@:3}"; }

install() { command install "${@/#slotledger/$service_uid}"; }

# Starts and stops the installed unit's ExecStart. The service holds the lock on service.pid while it runs.
systemctl() {
    local pid_file=$ROOT/service.pid command
    if [[ $1 == stop || $1 == restart ]] && ! flock --nonblock "$pid_file" true; then
        kill "$(<"$pid_file")"
        flock "$pid_file" true
    fi
    if [[ $1 != stop && $1 != daemon-reload ]]; then
        read -ra command < <(sed -n 's/^ExecStart=//p' "$ROOT/etc/systemd/system/slotledger.service")
        command=("${command[@]/#\/usr\/local\/bin\//}")
        {
            flock 9
            "${as_service_user[@]}" "${command[@]/#\/etc/$ROOT/etc}" >>"$ROOT/service.log" 2>&1 &
            echo $! >&9
        } 9>"$pid_file"
    fi
}
