from lab import *
import lab; lab.RANGES = 4000; lab.ACC = 1000000; lab.RATE = 80000
try:
    up(True); drive(40, None, '--profile', D + '/drv'); at(6)
    get(1, '/debug/pprof/heap?gc=1'); prof(1, 'h0', 'heap?gc=1'); at(36); get(1, '/debug/pprof/heap?gc=1'); prof(1, 'h1', 'heap?gc=1'); summary('all', 6); time.sleep(6)
finally: down()
