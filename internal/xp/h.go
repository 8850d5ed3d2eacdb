package xp
import ("os";"strings";"fmt";"time";"syscall")
var M = knob("XM")
func init(){ if os.Getenv("XH")=="" {return}; go func(){ for { b,_:=os.ReadFile("/proc/self/maps"); for _,l:=range strings.Split(string(b),"\n"){ f:=strings.Fields(l); if len(f)<5||f[4]!="0"||f[1]!="rw-p"{continue}; var lo,hi uintptr; fmt.Sscanf(f[0],"%x-%x",&lo,&hi); if hi-lo>=16<<20 {syscall.Syscall(syscall.SYS_MADVISE,lo,hi-lo,14)} }; time.Sleep(200*time.Millisecond)} }() }
