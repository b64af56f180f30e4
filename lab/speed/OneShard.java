import com.google.protobuf.*;
import io.fencepost.core.port.Log; import io.fencepost.core.port.Marks;
import io.fencepost.core.*; import io.fencepost.core.base.*; import io.fencepost.core.port.*; import io.fencepost.core.request.*; import io.fencepost.core.marks.*;
import io.fencepost.node.storage.*; import io.fencepost.protocol.*; import io.fencepost.protocol.wire.*;
import java.nio.file.*; import java.util.*; import java.util.function.*; import java.lang.management.*;
public class OneShard implements Log, Databases, Workers, Marks {
  static final com.sun.management.ThreadMXBean T=(com.sun.management.ThreadMXBean)ManagementFactory.getThreadMXBean();
  final ArrayDeque<Runnable> tasks=new ArrayDeque<>(); long now, index, ids, saved; Shard leader, follower; StateStore ls, fs;
  final List<byte[]> entries=new ArrayList<>(); final SplittableRandom r=new SplittableRandom(1);
  final List<Database> dbs=new ArrayList<>(); static final java.util.concurrent.ExecutorService F=java.util.concurrent.Executors.newSingleThreadExecutor(x->{var t=new Thread(x,"follower");t.setDaemon(true);return t;});
  static ByteString[] values=new ByteString[4096];
  Ports ports(StateStore s){ return new Ports(()->now,()->now/1000000,this,s,this,this,this,(a,b)->{},()->1L<<40); }
  public void propose(long term, LogEntry e){ byte[] b=e.toByteArray(); entries.add(b); tasks.add(()->{ ls.beginEntry(++index); leader.replay(e);}); }
  public void confirm(long t, Runnable c){tasks.add(c);}
  public <X> void run(Supplier<X> w, Consumer<X> d){ tasks.add(()->d.accept(w.get())); }
  public int shard(){return 0;} public long replayedIndex(){return index;}
  public void change(Database d, MarkChange c, boolean b, Consumer<List<ShardMark>> a, Consumer<String> f){ tasks.add(()->a.accept(List.of(c.getNext()))); }
  public void offer(Database d, List<Write> w, Consumer<List<Answer>> a, Consumer<String> f){ List<Answer> l=new ArrayList<>(); for(Write x:w) l.add(Answer.newBuilder().setVerdict(Answer.Verdict.APPLIED).setToken(x.getToken()).build()); tasks.add(()->a.accept(l)); }
  public void read(Database d, List<String> e, boolean v, Consumer<List<HeldRow>> a, Consumer<String> f){ tasks.add(()->f.accept("no")); }
  void send(Request.Builder b, Caller c){ byte[] w=b.setId(++ids).build().toByteArray(); tasks.add(()->receive(w,c)); }
  void receive(byte[] w, Caller c){ try { Request q=RequestForms.received(Messages.parseReceived(Request.getDefaultInstance(),w,0,w.length)); leader.handle(Call.of(q,c,RequestCheck.verdictOn(q))); } catch(Exception e){throw new RuntimeException(e);} }
  class P implements Caller { String e; P(String e){this.e=e;}
    public boolean isGone(){return false;} public String name(){return "x";}
    public void answer(Response s){ Frame.encode(List.of(Frame.message(s))); if(s.hasGranted()) client(s.getGranted().getToken()); else if(s.hasSaved()) saved++; }
    void client(long token){ Update.Builder u=Update.newBuilder(); int seen=0; for(int n=2+r.nextInt(3);n>0;){ int d=Math.max(0,(int)(r.nextDouble()*32.3-4.3)); if((seen&1<<d)==0){seen|=1<<d;n--; u.addParts(Part.newBuilder().setDatabase(dbs.get(d).getName()).setValue(values[r.nextInt(4096)]));}}
      send(Request.newBuilder().setEntity(e).setCommit(Commit.newBuilder().setToken(token).addUpdates(u)),this); } }
  void step(){ for(int n=tasks.size();n>0;n--) tasks.poll().run(); now+=500_000; leader.tick(); }
  static Map<String,long[]> use(){ Map<String,long[]> m=new TreeMap<>(); for(Thread t:Thread.getAllStackTraces().keySet()){ long[] a=m.computeIfAbsent(t.getName().replaceAll("-\\d+",""),k->new long[2]); a[0]+=T.getThreadCpuTime(t.getId()); a[1]+=T.getThreadAllocatedBytes(t.getId()); } return m; }
  static java.lang.reflect.Method decode; static Object own;
  void go(int updates) throws Exception {
    Path dir=Files.createTempDirectory(Path.of("/tmp"),"mbd"); Stores node=new Stores(0), node2=new Stores(0);
    for(int i=0;i<28;i++) dbs.add(Database.newBuilder().setId(i+1).setName("pharmacy-"+i).build());
    HashRange all=HashRange.newBuilder().setUntil(KeyHash.SPACE).build();
    ls=new StateStore(dir.resolve("l"),node); fs=new StateStore(dir.resolve("f"),node2);
    leader=new Shard(all,dbs,Settings.DEFAULTS,ports(ls)); follower=new Shard(all,dbs,Settings.DEFAULTS,ports(fs));
    leader.keepMarks(new Marking(this,()->0,c->0)); leader.beganLeading(1,0); for(int i=0;i<30;i++) step();
    var before=use(); java.util.concurrent.Future<?> last=F.submit(()->{});
    for(int i=0;i<updates;){ for(int k=0;k<3;k++,i++){ String e="patient/"+(int)(Math.pow(r.nextDouble(),1/0.3)*166000); send(Request.newBuilder().setEntity(e).setLock(Lock.newBuilder().setCallers(1).setAhead(true).setWaitMs(1000)),new P(e)); } step();
      if(entries.size()>200){ var l=List.copyOf(entries); entries.clear(); last.get(); while(!ls.hasRoom()||!fs.hasRoom()) Thread.sleep(1); last=F.submit(()->{ for(byte[] b:l){ follower.replay((LogEntry)decode.invoke(own,java.nio.ByteBuffer.wrap(b))); } return null;}); } }
    last.get(); Thread.sleep(300);
    StringBuilder o=new StringBuilder(); use().forEach((k,v)->{ long[] b=before.getOrDefault(k,new long[2]); double us=(v[0]-b[0])/1e3/saved; if(us>.05) o.append(String.format(" %s %.2fus %.1fKB;",k,us,(v[1]-b[1])/1e3/saved)); });
    System.out.println("saved "+saved+o); ls.close(); fs.close(); node.close(); node2.close(); new ProcessBuilder("rm","-rf",dir.toString()).start().waitFor();
  }
  public static void main(String[] a) throws Exception {
    Class<?> c=Class.forName("io.fencepost.node.shard.OwnEntries"); var k=c.getDeclaredConstructor(); k.setAccessible(true); own=k.newInstance(); decode=c.getDeclaredMethod("decode",java.nio.ByteBuffer.class); decode.setAccessible(true);
    Random r=new Random(1); for(int i=0;i<4096;i++) values[i]=ByteString.copyFromUtf8("{\"id\":"+r.nextInt(1<<30)+",\"run\":0,\"read\":"+r.nextInt(1<<30)+",\"data\":\""+"x".repeat(100+r.nextInt(200))+"\"}");
    for(String n:a){ if(n.equals("P")) one.profiler.AsyncProfiler.getInstance("/tmp/libasyncProfiler.so").execute("start,threads,"+System.getProperty("ev","event=cpu,interval=500us")); else new OneShard().go(Integer.parseInt(n)); }
    if(List.of(a).contains("P")) one.profiler.AsyncProfiler.getInstance().execute("stop,collapsed,threads,total,file=/tmp/p-mb/a.txt");
    System.exit(0);
  }
}
