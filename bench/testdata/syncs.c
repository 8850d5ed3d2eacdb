#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>
double T(int c){struct timespec t;clock_gettime(c,&t);return t.tv_sec+t.tv_nsec/1e9;}
#define now() T(CLOCK_MONOTONIC)
#define cpu() T(CLOCK_THREAD_CPUTIME_ID)
char*buf;int lm,tm;double end,dur=5,lat[3][99999],lc[3],tc[6],tb[3];int ln[3];
int cmp(const void*a,const void*b){return *(double*)a<*(double*)b?-1:1;}
int lfd[4][3];volatile int made[3];
void*logw(void*a){long i=(long)a;int fd=lfd[lm][i];long off=0;ln[i]=0;double c=cpu();while(now()<end){double t=now();pwrite(fd,buf,49152,off);fdatasync(fd);lat[i][ln[i]++]=now()-t;if(now()-t<.00093){double d=.00095-(now()-t);if(d>0)usleep(d*1e6);};off=(off+45056)%(15<<20);}lc[i]=cpu()-c;return 0;}
void*tab(void*a){long i=(long)a;double s=now(),c=cpu();tb[i]=0;made[i]=0;for(int n=0;tm&&now()<end;n++){char p[40];sprintf(p,tm==3?"r%ld-%d":"t%ld-%d",i,tm==3?n%8:n);int fd=open(p,O_CREAT|O_WRONLY,0600);if(tm==4)fallocate(fd,1,0,32<<20);
for(long o=0;o<32<<20&&now()<end;o+=128<<10){write(fd,buf,128<<10);sync_file_range(fd,0,o+(128<<10),3);tb[i]+=128<<10;double d=tb[i]/150e6-(now()-s);if(d>0)usleep(d*1e6);}fdatasync(fd);close(fd);made[i]++;}tc[i]=cpu()-c;return 0;}
void*del(void*a){long i=(long)a;double c=cpu();for(int n=0;(tm==2||tm>=4)&&now()<end;){if(n>=made[i]){usleep(5000);continue;}char p[40];sprintf(p,"t%ld-%d",i,n++);int fd=open(p,O_WRONLY);unlink(p);long st=tm==6?256<<10:1<<20;for(long z=(32<<20)-st;z>0;z-=st){ftruncate(fd,z);if(tm<5)fsync(fd);usleep(tm==6?500:2000);}close(fd);}tc[3+i]=cpu()-c;return 0;}
void run(int l,int t){lm=l;tm=t;made[0]=made[1]=made[2]=0;end=now()+(t?dur:1);pthread_t h[9];for(long i=0;i<9;i++)pthread_create(h+i,0,i<3?logw:i<6?tab:del,(void*)(i%3));for(int i=0;i<9;i++)pthread_join(h[i],0);int n=ln[0];qsort(lat[0],n,8,cmp);double s2=0,s=0;for(int i=0;i<n;i++)s+=lat[0][i],s2+=lat[0][i]*lat[0][i];
printf("log%d tab%d n=%d p50=%.2f p99=%.2f max=%.1f timeweighted=%.2f cpu/sync=%.0fus MB/s=%.0f tabcpu=%.2f delcpu=%.2f\n",l,t,n,lat[0][n/2]*1e3,lat[0][n*99/100]*1e3,lat[0][n-1]*1e3,s2/s*1e3,lc[0]/n*1e6,tb[0]/dur/1e6,tc[0]/dur,tc[3]/dur);system("rm -f t?-*");fdatasync(lfd[0][0]);}
int main(int c,char**v){buf=aligned_alloc(4096,1<<20);for(int i=0;i<1<<20;i++)buf[i]=rand();
for(int m=0;m<3;m++)for(int i=0;i<3;i++){char p[20];sprintf(p,"l%d%d",m,i);int fd=open(p,O_CREAT|O_RDWR|(m==2?O_DIRECT:0),0600);int z=m==1?16384:262144;for(long o=0;o<16<<20;o+=z)write(fd,buf,z);fsync(fd);lfd[m][i]=fd;}
for(int i=1;i<c;i++)run(v[i][0]-48,v[i][1]-48);system("rm -f l[0-2]? r[0-2]-?");}
