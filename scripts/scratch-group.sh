# Sourced by the scripts that try what others wrote against a group of three.
#
# INTERLOCK names the binary, and WORK a directory for the results. Data is removed at exit. PG is the
# major version of PostgreSQL, as for make.

[ -n "${INTERLOCK_POSTGRES_VERSION:-}" ] || exec "$(dirname "$0")/with-postgres" "${PG:-15}" "$0" "$@"

interlock=${INTERLOCK:-$(dirname "$0")/../target/release/interlock}
work=${WORK:-$(mktemp -d)}
bin=$(pg_config --bindir)
export INTERLOCK_DEV_DIR=$work/group PGCONNECT_TIMEOUT=10

"$(dirname "$0")/install-packages" build compatibility

# PostgreSQL runs as another user when we are root, and reads and writes files here.
mkdir -p "$work"
chmod 755 "$work"

# Starts the group with these settings. `url` then logs a superuser in to its first member.
start_group() {
    "$interlock" dev up --small --members 3 --port 0 --set database=regression "${@/#/--set=}" \
        2>"$work/start.log" >/dev/null || { cat "$work/start.log"; return 1; }
    IFS=, read -ra urls < <("$interlock" dev urls --superuser)
    url=${urls[0]}
}

stop_group() {
    tail -n +1 "$INTERLOCK_DEV_DIR"/g1/m*/log >"$work/members.log" 2>&1 || true
    "$interlock" dev down >/dev/null 2>&1 || true
}

as_server=()
[ "$(id -u)" != 0 ] || as_server=(runuser -u postgres --)

# Starts a PostgreSQL at this isolation level, for `plain_url`. It has the encoding, locale and roles
# of a group, and its settings that show in plans.
start_plain() {
    install -d -m 777 "$work/server"
    (
        cd "$work/server"
        "${as_server[@]}" "$bin/initdb" -N -D data -U admin -A trust -E UTF8 --locale=C --lc-ctype=C.UTF-8
        printf '%s\n' "listen_addresses = ''" "unix_socket_directories = '$PWD'" "fsync = off" "jit = off" \
            "default_transaction_isolation = '$1'" >>data/postgresql.conf
        "${as_server[@]}" "$bin/pg_ctl" -D data -l log start
        psql -X -h "$PWD" -U admin postgres -c 'CREATE DATABASE regression'
    ) >/dev/null
    plain_url="host=$work/server user=admin dbname=regression"
}

stop_plain() {
    (cd "$work/server" && "${as_server[@]}" "$bin/pg_ctl" -D data -m immediate stop) >/dev/null 2>&1 || true
    rm -rf "$work/server"
}

# Fails unless all members still serve, have never had to heal, and hold the same schema and rows.
check_group() {
    local members=$INTERLOCK_DEV_DIR/g1
    # A member that has diverged or crashed recovers by itself, which would hide the bug.
    local signs='cannot apply a certified change|cannot follow the log|terminated by signal|panicked'
    ! grep -E "$signs" "$members"/m*/log || return 1
    for each in "${urls[@]}"; do
        timeout 120 psql -Xq "$each" -c 'SET interlock.consistency = synchronized' -c SELECT >/dev/null || return 1
    done
    "$interlock" check --config "$members/m1/interlock.toml" >"$work/check" 2>&1 || {
        cat "$work/check"
        return 1
    }
}

# Sets `tree` to the given source tree, or else to the tests in Debian's source package.
fetch_source() {
    tree=${1:-}
    if [ -z "$tree" ]; then
        local apt=$work/apt major=$INTERLOCK_POSTGRES_VERSION
        local -A later_releases=([17]=trixie [18]=forky)
        mkdir -p "$apt"/{lists/partial,parts}
        # The machine's own mirrors, without changing its configuration.
        if [ -n "${later_releases[$major]:-}" ]; then
            apt-get indextargets --format "deb-src \$(REPO_URI) ${later_releases[$major]} main" 'Label: Debian'
        else
            apt-get indextargets --format 'deb-src $(REPO_URI) $(RELEASE) main' 'Origin: Debian'
        fi | sort -u >"$apt/sources.list"
        local get=(apt-get -qq -o "Dir::Etc::SourceList=$apt/sources.list" -o "Dir::Cache=$apt"
            -o "Dir::Etc::SourceParts=$apt/parts" -o "Dir::State::Lists=$apt/lists"
            -o "APT::Sandbox::User=$(id -un)")
        "${get[@]}" update
        (cd "$apt" && "${get[@]}" source --download-only "postgresql-$major")
        tar -xf "$apt"/*.orig.tar.bz2 -C "$apt" --strip-components=1 --wildcards '*/src/test'
        tree=$apt
    fi
}

# Sets `suite` to a copy of src/test/regress, and builds the library that its C functions are in.
fetch_suite() {
    fetch_source "${1:-}"
    suite=$work/suite
    rm -rf "$suite"
    cp -r "$tree/src/test/regress" "$suite"
    gcc -shared -fPIC -O1 -D_GNU_SOURCE -I"$(pg_config --includedir-server)" "$suite/regress.c" -o "$suite/regress.so"
    mkdir "$suite/results"
    chmod -R a+rX "$suite"
    chmod 777 "$suite/results"
}

# Runs one file of the suite against a URL, as pg_regress would.
run_file() {
    PG_ABS_SRCDIR=$suite PG_ABS_BUILDDIR=$suite PG_LIBDIR=$suite PG_DLSUFFIX=.so \
        PGTZ=America/Los_Angeles PGDATESTYLE='Postgres, MDY' PGAPPNAME=pg_regress/$2 \
        PGOPTIONS='-c intervalstyle=postgres_verbose' LC_ALL=C.UTF-8 \
        timeout 600 psql -Xaq -v HIDE_TABLEAM=on -v HIDE_TOAST_COMPRESSION=on "$1" <"$suite/sql/$2.sql" 2>&1 || true
}
