#!/usr/bin/python3
# Arguments are "CASE SWITCH=VALUE ...": migrations from a template cluster whose blobs are hard links
import sys,time,os,subprocess,threading,json,contextlib,shutil,signal
from pathlib import Path
from local_cluster import *
from load import *
from rebalance import *
import disk_limit
signal.signal(signal.SIGTERM,signal.default_int_handler)
D=Path(os.environ.get('DIRECTORY','/var/tmp')); W=Path(D/'w'); T=Path(D/'template')
def st(): return list(map(int,open('/sys/block/vda/stat').read().split()))
def cpu(): return list(map(int,open('/proc/stat').readline().split()[1:]))
def make():
    W.mkdir(); c=LocalCluster(DEFAULT_PROGRAM,W); c.run_command('cluster','start',c.directory,'--servers',12)
    try: run_bench(c,'--seconds',0,'--workers',64,'--preload',2048,'--preload-size','1M-4M','--no-verify','--prefix','/arch'); c.run_command('rebalance','wait')
    finally: c.run_command('cluster','stop',c.directory)
    W.rename(T)
def run(prog,rate):
  if os.environ.get('CONSUME'): T.rename(W)
  else: shutil.copytree(T,W,copy_function=lambda a,b: os.link(a,b) if '/blobs/' in a else shutil.copy2(a,b)); os.sync()
  for f in W.glob('cluster/server/*/replicas/*/blobs/*/*'): d=os.open(f,0); os.posix_fadvise(d,0,0,os.POSIX_FADV_DONTNEED); os.close(d)
  c=LocalCluster(prog,W)
  try:
   c.restart_servers(); c.run_command('status','--wait',20)
   with contextlib.ExitStack() as S:
    if rate:
      p=S.enter_context(start_bench(c,'--seconds',UNLIMITED_SECONDS,'--workers',512,'--rate',rate,'--no-verify','--preload',0))
      p.wait_until_ready(); p.start_measurement(); steady=sleep_until_next_second()+1; time.sleep(1.5); add=sleep_until_next_second()
    else: time.sleep(0.5); add=time.time()
    rows=[]; stop=False; c0=cpu()
    def samp():
        while not stop: rows.append((time.time(),st())); time.sleep(0.5 if rate else 0.2)
    th=threading.Thread(target=samp,daemon=True); th.start()
    c.add_servers(4); ta=time.time()-add
    ss=[]
    def on(s):
        ss.append(s)
        if time.time()>add+float(os.environ.get('CUT',9)): raise StopIteration
    with contextlib.suppress(StopIteration): sample_rebalance(c,on)
    m=summarize_migration(ss,add); c1=cpu(); e=st()
    stop=True; th.join()
    if rate: c.run_command('rebalance','pause'); sleep_until_next_second(); p.stop_measurement(); p.collect_report()
    if os.environ.get('V'):
      for (t0,a),(t1,b) in zip(rows,rows[1:]):
        d=[y-x for x,y in zip(a,b)]
        print(f"{t1-add:5.2f} r {d[0]:4} {d[2]/1953:4.0f}MB w {d[4]:5} {d[6]/1953:4.0f}MB d {d[11]:4} {d[13]/1953:4.0f}MB f {d[15]:4} busy {d[9]/(t1-t0)/10:3.0f}% q {d[10]/(t1-t0)/1000:5.1f}")
    d=[y-x for x,y in zip(rows[0][1],e)]
    print(f"   add {ta:.2f}s total {m['seconds']:.2f}s {m['moved_bytes']/1e6:.0f}MB {m['mb_per_second']:.0f} MB/s middle {m['middle_mb_per_second']:.0f} | r {d[0]} {d[2]/1953:.0f}MB w {d[4]} {d[6]/1953:.0f}MB d {d[11]} {d[13]/1953:.0f}MB f {d[15]} busy {d[9]}ms steal {c1[7]-c0[7]}")
    if rate:
        for n,w in (('before',summarize_window(c,p,steady,add)),('during',summarize_window(c,p,add,add+m['seconds']))):
            print('  ',n,{k:(v['p50_ms'],v['p99_ms']) for k,v in w['latency'].items() if k in('metadata','mutation','mutations')},end='')
        print()
  finally:
    c.run_command('cluster','stop',c.directory); shutil.rmtree(W)
def sustain():
    from concurrent.futures import ThreadPoolExecutor
    content=disk_limit.allocate_content(14); d=D/'sustain'; d.mkdir()
    def put(i): f=os.open(d/str(i),os.O_WRONLY|os.O_CREAT|os.O_DIRECT); os.write(f,content); os.fdatasync(f); os.close(f)
    def get(i): f=os.open(d/str(i),os.O_RDONLY|os.O_DIRECT); os.readv(f,[content]); os.close(f)
    def steps(name,function,indexes):
        print(name,end=''); start=time.time()
        for k in indexes:
            t=time.time(); list(e.map(function,range(400*k,400*k+400))); print('',round(1048.6/(time.time()-t)),end='')
            if time.time()>start+22: break
        print(flush=True)
    with ThreadPoolExecutor(32) as e:
        steps('new',put,range(24)); n=len(os.listdir(d))//400; steps('read',get,[0,n-1]); steps('overwrite',put,[1,n-2]); steps('unlink',lambda i: os.unlink(d/str(i)),range(n))
    shutil.rmtree(d)
def stats(a,c0,mb):
    d=[y-x for x,y in zip(a,st())]; return f"w {d[4]} {d[6]/1953:.0f}MB f {d[15]} per 2.6MB copy: {d[4]/(d[6]/5120):.1f} w {d[15]/(d[6]/5120):.2f} f; busy {d[9]}ms q {d[10]/max(1,d[9]):.1f} steal {cpu()[7]-c0[7]}"
def write(prog,kind):
  with start_cluster(prog,D,12,1 if kind=='stream' else 0) as c:
    a=st(); c0=cpu()
    if kind=='write':
      r=run_bench(c,'--workload','create','--seconds',2,'--workers',64,'--file-size','1M-4M','--no-verify'); print('  ',round(r['write_mb_per_second']),stats(a,c0,0))
    else:
      block=os.urandom(1<<20); t=time.time()
      with open(c.list_mounts()[0]/'s','wb') as f:
        for i in range(2000): f.write(block)
        f.flush(); os.fsync(f.fileno())
      print('  ',round(2000*1.048576/(time.time()-t)),f'{time.time()-t:.2f}s',stats(a,c0,0))
for spec in sys.argv[1:]:
    w=['']+spec.split(); old=dict(os.environ); t=time.time()
    if w[1]=='make': make(); print(f'make {time.time()-t:.0f}s'); continue
    if w[1]=='sustain': sustain(); continue
    if w[1]=='limit': print('limit',round(disk_limit.measure_write_rate(D,1.5,os.O_DIRECT,14)/3)); continue
    os.environ.update(x.split('=') for x in w[2:]); print(spec,flush=True); write(DEFAULT_PROGRAM,w[1]) if w[1].isalpha() else run(DEFAULT_PROGRAM,float(w[1])); print(f'   ({time.time()-t:.0f}s)',flush=True)
    os.environ.clear(); os.environ.update(old)
