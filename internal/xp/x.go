package xp
import ("os";"strconv";"time")
func knob(n string) time.Duration { v,_:=strconv.Atoi(os.Getenv(n)); return time.Duration(v)*time.Microsecond }
var W,L,C,S,F = knob("XW"),knob("XL"),knob("XC"),knob("XS"),knob("XF")
func Pace(last *time.Time, d time.Duration) { if d==0 {return}; if w:=d-time.Since(*last); w>0 {time.Sleep(w)}; *last=time.Now() }
