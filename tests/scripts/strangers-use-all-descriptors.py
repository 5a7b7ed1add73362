# Connections that never log in must not take the descriptors that the member needs for its own work.
# Exits 1 if they do, and 2 if it could not do its work.
import json, os, resource, shutil, signal, socket, struct, subprocess, sys, tempfile, traceback
from urllib.parse import urlsplit

DESCRIPTORS, STRANGERS, HTTP_STRANGERS = 1024, 1500, 600
TLS_REQUEST = struct.pack("!ii", 8, 80877103)


def dev(directory, *arguments):
    limit = lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (DESCRIPTORS, DESCRIPTORS))
    command = [os.environ["INTERLOCK"], "dev", *arguments, "--dir", directory]
    return subprocess.run(command, check=True, capture_output=True, text=True, preexec_fn=limit).stdout


def runs_out(directory):
    member = json.loads(dev(directory, "status", "--json"))[0]
    url = urlsplit(member["url"])
    http = urlsplit(member["http"])
    idlers = [socket.create_connection((http.hostname, http.port), 120) for _ in range(HTTP_STRANGERS)]
    # They all wait in the backlog, and so arrive at once.
    os.kill(member["pid"], signal.SIGSTOP)
    try:
        strangers = [socket.create_connection((url.hostname, url.port), 120) for _ in range(STRANGERS)]
    finally:
        os.kill(member["pid"], signal.SIGCONT)
    strangers[-1].sendall(TLS_REQUEST)
    assert strangers[-1].recv(1), "the newest was not served"
    with open(f"{directory}/g1/m1/log", errors="replace") as log:
        return "Too many open files" in log.read()


def main():
    most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    top = tempfile.mkdtemp()
    os.chmod(top, 0o755)
    directory = top + "/group"
    try:
        dev(directory, "up", "--members", "1", "--port", "0", "--small")
        try:
            return runs_out(directory)
        finally:
            dev(directory, "down")
    finally:
        shutil.rmtree(top, ignore_errors=True)


try:
    code = int(main())
except Exception:
    traceback.print_exc()
    code = 2
sys.exit(code)
