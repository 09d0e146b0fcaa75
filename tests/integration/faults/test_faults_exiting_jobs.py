"""No process ends while its writes are buffered, whether it exits or is killed."""
import concurrent.futures
import contextlib
import signal
import time

from known_issues import expect_failure
from mount_support import requires_fuse
from test_faults_killed_jobs import OUTAGE_SECONDS, RETRY_CONTENT, isolate_worker, retry_after_exit, start_job
from test_faults_killed_jobs import mounts, private_network  # noqa: F401

pytestmark = requires_fuse

WRITE = "os.write(descriptor, b'result')\n"
START_THREADS = """
import threading, time
for _ in range(4): threading.Thread(target=time.sleep, args=[100], daemon=True).start()
"""
FATAL_ENDINGS = {"process": "os.kill(os.getpid(), signal.SIGTERM)",
                 "thread": "signal.raise_signal(signal.SIGKILL)",
                 "abort": "os.abort()",
                 "abort_during_close": "threading.Timer(0.5, os.abort).start(); os.close(descriptor)"}


def list_fatal_statements(first_statement):
    prefix = (f"{START_THREADS}{first_statement}print('called')\n"
              "import resource; resource.setrlimit(resource.RLIMIT_CORE, (0, 0))\n")
    return {name: prefix + ending for name, ending in FATAL_ENDINGS.items()}


def start_jobs(stack, directory, statements):
    for name in statements:
        (directory / name).write_bytes(b"former")
    return {name: stack.enter_context(start_job(directory, name, statements[name])) for name in statements}


def run_statements(jobs):
    for job in jobs.values():
        job.stdin.write(b"\n")
        assert job.stdout.readline() == b"called\n"


def list_ended_jobs(jobs):
    return [name for name, job in jobs.items() if job.poll() is not None]


def test_successful_job_ends_after_its_writes_are_stored(mounts):  # noqa: F811
    endings = {"main_thread": "os._exit(0)",
               "other_thread": "threading.Thread(target=os._exit, args=[0]).start()",
               "execve": "os.execlp('true', 'true')",
               "exit_during_close": "threading.Timer(0.5, os._exit, [0]).start(); os.close(descriptor)",
               "execve_during_close":
                   "threading.Timer(0.5, os.execlp, ['true', 'true']).start(); os.close(descriptor)"}
    # The last thread that exits closes the files, and the order of the threads varies.
    statements = {f"{name}{index}": f"{START_THREADS}{WRITE}print('called')\n{ending}"
                  for name, ending in endings.items() for index in range(3)}
    with contextlib.ExitStack() as stack:
        jobs = start_jobs(stack, mounts[0], statements)
        with isolate_worker():
            run_statements(jobs)
            time.sleep(OUTAGE_SECONDS)
            assert list_ended_jobs(jobs) == []
        for name, job in jobs.items():
            assert job.wait(timeout=60) == 0
            assert (mounts[1] / name).read_bytes() == b"result", name


def test_killed_job_waits_for_its_writes_in_a_shared_file(mounts):  # noqa: F811
    statements = {"shared": "print('called'); input(); os.pwrite(descriptor, b'ult', 3)",
                  "mapped": "import mmap; mapping = mmap.mmap(os.open(name, os.O_RDWR), 6); mapping[3:] = b'ult'\n"
                            "print('called'); input(); print('called'); mapping.flush()"}
    with contextlib.ExitStack() as stack:
        jobs = start_jobs(stack, mounts[0], {"shared": "os.write(descriptor, b'res')", "mapped": "pass"})
        writers = start_jobs(stack, mounts[0], statements)
        run_statements(writers)
        with isolate_worker():
            run_statements(writers)
            run_statements(jobs)
            time.sleep(0.5)
            for job in jobs.values():
                job.kill()
            time.sleep(OUTAGE_SECONDS)
            ended_names = list_ended_jobs(jobs)
        assert writers["mapped"].stdout.readline() == b"called\n"
        assert (mounts[1] / "mapped").read_bytes() == b"forult"
        assert "shared" not in ended_names
        jobs["shared"].wait(timeout=60)
        assert (mounts[1] / "shared").read_bytes() == b"result"


def test_returned_write_survives_every_kind_of_fatal_signal_and_precedes_the_retry(mounts):  # noqa: F811
    with contextlib.ExitStack() as stack:
        jobs = start_jobs(stack, mounts[0], list_fatal_statements(WRITE))
        executor = stack.enter_context(concurrent.futures.ThreadPoolExecutor(len(jobs)))
        with isolate_worker():
            run_statements(jobs)
            retries = {name: executor.submit(retry_after_exit, job, mounts[1] / name) for name, job in jobs.items()}
            time.sleep(OUTAGE_SECONDS)
        assert {name: retry.result() for name, retry in retries.items()} == dict.fromkeys(FATAL_ENDINGS, b"result")
    for name in FATAL_ENDINGS:
        assert (mounts[0] / name).read_bytes() == RETRY_CONTENT, name


def test_every_kind_of_fatal_signal_ends_a_job_beside_the_writes_of_another(mounts):  # noqa: F811
    with contextlib.ExitStack() as stack:
        writers = start_jobs(stack, mounts[0], dict.fromkeys(FATAL_ENDINGS, WRITE))
        jobs = start_jobs(stack, mounts[0], list_fatal_statements(""))
        with isolate_worker():
            run_statements(writers)
            run_statements(jobs)
            for job in jobs.values():
                assert job.wait(timeout=60) < 0


def test_sigkill_ends_the_flush_of_a_normal_exit(mounts):  # noqa: F811
    with contextlib.ExitStack() as stack:
        jobs = start_jobs(stack, mounts[0], {"output": WRITE + "print('called'); os._exit(0)"})
        with isolate_worker():
            run_statements(jobs)
            time.sleep(1)
            jobs["output"].send_signal(signal.SIGKILL)
            time.sleep(OUTAGE_SECONDS)
            ended_names = list_ended_jobs(jobs)
    with expect_failure("sigkill-during-exit-is-ignored", is_intermittent=True):
        assert ended_names == ["output"]


def test_killed_writer_of_a_shared_file_ends_in_an_outage(mounts):  # noqa: F811
    with contextlib.ExitStack() as stack:
        jobs, writers = (start_jobs(stack, mounts[0], {"output": WRITE}) for _ in range(2))
        with isolate_worker():
            run_statements(writers)
            run_statements(jobs)
            jobs["output"].kill()
            time.sleep(OUTAGE_SECONDS)
            ended_names = list_ended_jobs(jobs)
    with expect_failure("killed-writer-waits-for-outage", is_intermittent=True):
        assert ended_names == ["output"]
