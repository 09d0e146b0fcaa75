import json, os, subprocess, sys
small = len(sys.argv) > 1
size = "--servers 6 --clients 1 --workers 32 --rate 625" if small else "--servers 12 --clients 8 --workers 256 --rate 5000"
for name, env in [("base", {}), ("expect", {"X_POLL": "0", "X_EXPECT": "150"}), ("none", {"X_POLL": "0"}), ("both", {"X_THREAD": "0", "X_EXPECT": "1000"})][:2 if small else 4]:
    out = f"{os.getcwd()}/../x-{name}.txt"
    r = subprocess.run(f"benchmarks/run.py workflow-growth {size} --new-servers 0 --link-mbit 0 --preload-mb 0 --warmup-seconds 3 --steady-seconds 10 --json".split(), env=os.environ | env | {"X_OUT": out}, capture_output=True, text=True)
    try:
        s = json.loads(r.stdout[r.stdout.index("{"):])["steady"]
        l, t = s["latency"], s["service_time"]
        print(name, f'mut {l["mutations"]["p50_ms"]}/{l["mutations"]["p99_ms"]}', *[f'{k[:6]} {t[k]["p50_ms"]}' for k in "stat_missing fstat unlink create rename link".split()], *[f'{k[:3]} {s["core_percent"][k]["mean"]:.0f}%' for k in ("mount", "server")], f'busy {s["machine_percent"]["busy"]["mean"]:.0f} steal {s["machine_percent"]["steal"]["mean"]:.1f}')
        print(open(out).read() if small else open(out).readline()[:340].strip())
    except Exception as e:
        print(name, repr(e), r.stderr[-300:])
